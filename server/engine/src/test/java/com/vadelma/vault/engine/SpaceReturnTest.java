package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpaceReturnTest {
  private static final Duration DEADLINE = Duration.ofSeconds(60);
  private static final int RECORD_COUNT = 10_000;
  private static final int KEPT_COUNT = 500;

  private final ShardFixture fixture =
      new ShardFixture(
          new ShardSettings(3072, 2, 6000, DEADLINE.toSeconds(), 60, 1024, 1000)
              .withObliviousEngine(PadFormat.SEED),
          3,
          1);

  @Test
  void spaceReturnsByTheErasureDeadlineAndThenWritesStop() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    long fullSlotCount = fixture.getStatus().storedSlots();
    List<Operation.Delete> deletes =
        IntStream.range(KEPT_COUNT, RECORD_COUNT)
            .mapToObj(
                id -> new Operation.Delete(ShardFixture.computeTag(id), Precondition.NONE, null))
            .toList();

    assertThat(fixture.executeAll(deletes)).hasOnlyElementsOfType(Outcome.Deleted.class);
    fixture.expectedBodies.keySet().removeIf(id -> id >= KEPT_COUNT);
    fixture.scheduler.advanceTime(DEADLINE);

    assertThat(fixture.getStatus().storedSlots()).isLessThan(fullSlotCount / 2);
    int[] putCount = {0};
    fixture.providers.setRequestListener(
        (_, request) -> putCount[0] += request instanceof Request.Put ? 1 : 0);
    fixture.scheduler.advanceTime(DEADLINE.multipliedBy(2));
    assertThat(putCount[0]).isZero();
    fixture.checkAllRecords();
    assertThat(putCount[0]).isPositive();
  }
}
