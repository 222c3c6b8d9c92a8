package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class BusyRoundTest {
  @Test
  void deletesAndHousekeepingShareTheLogEntriesOfRounds() {
    var load = new LoadedCluster(1, 3);
    load.runLoad(3000, 0.05);

    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
    double entryCount = load.cluster.metrics.getCount(Counter.LOG_ENTRIES);
    assertThat(entryCount / load.cluster.metrics.getCount(Counter.DATA_ROUNDS))
        .isBetween(0.8, 1.15);
  }

  @Test
  void storesOfThreePagesTakeOneRoundOnASlowNetwork() {
    var load = new LoadedCluster(1, 3, 6);
    // The load alone has about ten such stores, whose mean would vary by more than the tolerance.
    for (int index = 0; index < 150; index++) {
      load.runLoad(20);
      load.submitOperation(load.createStore(LoadedCluster.RECORD_COUNT + index, 2500));
    }

    List<Answer> answers = load.takeAnswers();
    assertThat(computeMeanStoreMillis(answers, 2100, 2800))
        .isCloseTo(computeMeanStoreMillis(answers, 0, 900), within(3.0));
  }

  private static double computeMeanStoreMillis(List<Answer> answers, int minBytes, int maxBytes) {
    return answers.stream()
        .filter(
            answer ->
                answer.operation() instanceof Operation.Store store
                    && store.body().length >= minBytes
                    && store.body().length <= maxBytes)
        .mapToDouble(answer -> answer.latencyNanos() / 1e6)
        .average()
        .orElseThrow();
  }
}
