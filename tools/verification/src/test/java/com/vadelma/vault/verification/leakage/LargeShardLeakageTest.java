package com.vadelma.vault.verification.leakage;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the limits on 1,000,000 records, where a delay that does not grow with the shard exceeds
 * them. Each load takes one core and 4 GB, and its result does not depend on the machine's load.
 */
class LargeShardLeakageTest {
  private static final int CORES_PER_RUN = 2;

  @Test
  void everyLoadMeetsTheLimitsOfTheBayesianTests(@TempDir Path directory)
      throws InterruptedException {
    SuiteRows.assertSatisfied(Criteria.listTracedRows(Scale.LARGE_SHARD), directory, CORES_PER_RUN);
  }
}
