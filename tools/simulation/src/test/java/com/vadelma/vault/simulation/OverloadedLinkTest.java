package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.simulation.FailoverFixture.Results;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stores pages of the size that the link charges, with two records in each. Smaller pages would
 * multiply the pages of the directory's backup, which does not shrink with them.
 */
@ParameterizedClass(name = "pages of {0} bytes")
@ValueSource(ints = {3072, 4608})
record OverloadedLinkTest(int pageBytes) {
  @ParameterizedTest(name = "{0} nodes, fetch share {1}")
  @CsvSource({"6, 0, 1000", "6, 1, 1800", "3, 0, 1000", "3, 1, 1800"})
  void goodputHoldsWhenTheLinkIsOverloaded(int nodeCount, double fetchShare, int minGoodput) {
    var options = FailoverFixture.describeUniformRecords(10_000, pageBytes, 200 * pageBytes / 512);
    var shard = new FailoverFixture(options, nodeCount);
    shard.link.pageBytes = pageBytes;
    shard.sendOperations(3000, 3);

    shard.link.outbound.bytesPerSecond = 40e6;
    shard.sendOperations(3000, 4, fetchShare);
    Results results = shard.sendOperations(3000, 3, fetchShare);
    shard.sendOperations(3000, 2, fetchShare);

    assertThat(results.successCount / 3).isGreaterThan(minGoodput);
  }
}
