package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkTrafficTest {
  private final Queue<CompletableFuture<Boolean>> inFlight = new ArrayDeque<>();
  private final Arrival arrival = new Arrival(new Measurement(), 0, new SplittableRandom(1));
  private final BulkTraffic traffic =
      new BulkTraffic(
          100_000,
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
}
