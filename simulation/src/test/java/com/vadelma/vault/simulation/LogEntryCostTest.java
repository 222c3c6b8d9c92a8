package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.ShardMetrics.Counter;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import org.junit.jupiter.api.Test;

class LogEntryCostTest {
  @Test
  void deletesAndHousekeepingShareTheLogEntriesOfRounds() {
    var load = new LoadedCluster(1, 3);
    load.runLoad(3000, 0.05);

    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
    double entryCount = load.cluster.metrics.getCount(Counter.LOG_ENTRIES);
    assertThat(entryCount / load.cluster.metrics.getCount(Counter.DATA_ROUNDS))
        .isBetween(0.8, 1.15);
  }
}
