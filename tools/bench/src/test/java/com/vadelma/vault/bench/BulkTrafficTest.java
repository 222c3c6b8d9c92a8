package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkTrafficTest {
  private final Queue<CompletableFuture<Boolean>> inFlight = new ArrayDeque<>();
  private final Arrival arrival = new Arrival(new Measurement(), 0, new SplittableRandom(1));
  private final BulkTraffic traffic =
      new BulkTraffic(
          IntStream.range(0, 100_000),
          _ -> 0,
          (_, _) -> {
            var result = new CompletableFuture<Boolean>();
            inFlight.add(result);
            return result;
          });

  /** Completes {@code taskCount} tasks, with 100 clients that try to send before each. */
  private void completeTasks(int taskCount, boolean succeeded) {
    for (int task = 0; task < taskCount; task++) {
      for (int client = inFlight.size(); client < 100; client++) {
        traffic.sendOperation(arrival);
      }
      inFlight.remove().complete(succeeded);
    }
  }

  @Test
  void failuresLowerTheTasksInFlightAndSuccessesRaiseThem() {
    completeTasks(60, false);
    assertThat(inFlight).hasSize(40);

    completeTasks(40_000, true);
    assertThat(inFlight).hasSize(99);

    completeTasks(60_000, true);
    assertThat(traffic.getRemainingCount()).isZero();
  }

  @ParameterizedTest(name = "it refuses: {0}")
  @ValueSource(booleans = {false, true})
  void shardThatStallsOrRefusesDoesNotDelayTheOthers(boolean refuses) {
    var succeedingTasks = new ArrayDeque<CompletableFuture<Boolean>>();
    var shardedTraffic =
        new BulkTraffic(
            IntStream.range(0, 4000),
            recordIndex -> recordIndex % 4,
            (_, recordIndex) -> {
              var result = new CompletableFuture<Boolean>();
              (recordIndex % 4 == 0 ? inFlight : succeedingTasks).add(result);
              return result;
            });

    // Each of the other shards has 25 of the 100 clients, and so needs 40 round trips.
    for (int roundTrip = 0; roundTrip < 40; roundTrip++) {
      for (int client = inFlight.size(); client < 100; client++) {
        shardedTraffic.sendOperation(arrival);
      }
      while (!succeedingTasks.isEmpty()) {
        succeedingTasks.remove().complete(true);
      }
      while (refuses && !inFlight.isEmpty()) {
        inFlight.remove().complete(false);
      }
    }

    assertThat(shardedTraffic.getRemainingCount()).isEqualTo(1000);
  }
}
