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
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int RECORD_COUNT = 10_000;
  private static final int KEPT_COUNT = 500;

  private final ShardFixture fixture =
      new ShardFixture(ShardSettings.DEFAULT.withPads(PadFormat.SEED), 3, 1);

  private void deleteRecordsFrom(int firstId) {
    List<Operation.Delete> deletes =
        IntStream.range(firstId, RECORD_COUNT)
            .mapToObj(
                id -> new Operation.Delete(ShardFixture.computeTag(id), Precondition.NONE, null))
            .toList();
    assertThat(fixture.executeAll(deletes)).hasOnlyElementsOfType(Outcome.Deleted.class);
    fixture.expectedBodies.keySet().removeIf(id -> id >= firstId);
  }

  @Test
  void spaceReturnsAfterDeletesAndThenWritesStop() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    long fullSlotCount = fixture.getStatus().storedSlots();

    deleteRecordsFrom(KEPT_COUNT);
    fixture.scheduler.advanceTime(TIMEOUT);

    assertThat(fixture.getStatus().storedSlots()).isLessThan(fullSlotCount / 3);
    int[] putCount = {0};
    fixture.providers.setRequestListener(
        (_, request) -> putCount[0] += request instanceof Request.Put ? 1 : 0);
    fixture.scheduler.advanceTime(TIMEOUT.multipliedBy(2));
    assertThat(putCount[0]).isZero();
    fixture.checkAllRecords();
    assertThat(putCount[0]).isPositive();
  }

  @Test
  void shortenedCyclesLetTheShardGrowAgainWithoutAnOverflow() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    deleteRecordsFrom(KEPT_COUNT);
    for (int tick = 0; !fixture.shard.getDirectory().isRefreshing(); tick++) {
      assertThat(tick).as("milliseconds until the refresh").isLessThan(10_000);
      fixture.scheduler.advanceTime(Duration.ofMillis(1));
    }

    fixture.storeRecords(KEPT_COUNT, RECORD_COUNT, 2);

    fixture.checkAllRecords();
    assertThat(fixture.shard.getDirectory().getOverflowCount()).isZero();
  }

  @Test
  void halvingTheShardAsASplitDoesNeedsNoRefresh() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    deleteRecordsFrom(RECORD_COUNT / 2);
    fixture.scheduler.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.shard.getDirectory().hasOversizedArrays()).isFalse();
  }
}
