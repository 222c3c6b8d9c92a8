package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.LoadedShard.listDistinctFailures;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The number and size of a leader's Raft entries. */
class LogEntryTest {
  private final LoadedShard shard = new LoadedShard(3);
  private final ShardFixture fixture = shard.fixture;

  @Test
  void deletesAndHousekeepingShareTheLogEntriesOfRounds() {
    shard.runLoad(2000);
    fixture.counts.clear();
    shard.deleteFraction = 0.05;

    shard.runLoad(3000);

    assertThat(listDistinctFailures(shard.takeAnswers())).isEmpty();
    double entryCount = fixture.getCount(Counter.LOG_ENTRIES);
    assertThat(entryCount / fixture.getCount(Counter.DATA_ROUNDS)).isBetween(0.8, 1.15);
  }

  @Test
  void burstOfDeletesWithTheLongestConditionsFitsTheRaftLog() {
    var entrySizes = new ArrayList<Integer>();
    fixture.entrySizeListener = entrySizes::add;
    var random = new SplittableRandom(1);
    // The deletes wait for this provider, and pass the barrier together.
    shard.pauseNodes(shard.listNodes(0), 100);

    for (int id = 0; id < LoadedShard.RECORD_COUNT; id++) {
      var precondition =
          new Precondition(
              random.longs(Precondition.MAX_VERSIONS).toArray(),
              random.longs(Precondition.MAX_VERSIONS).toArray());
      precondition.ifMatch()[0] = Precondition.ANY_VERSION;
      shard.submitOperation(new Operation.Delete(computeTag(id), precondition, null));
    }

    assertThat(listDistinctFailures(shard.takeAnswers())).isEmpty();
    assertThat(fixture.shard.getDirectory().getRecordCount()).isZero();
    assertThat(entrySizes).allMatch(size -> size <= ReplicatedLog.MAX_ENTRY_BYTES);
  }
}
