package com.vadelma.vault.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import against a shard that serves a fixed rate after a latency of 20 ms, in virtual time. */
class CongestionWindowTest {
  private static final long LATENCY_NANOS = 20_000_000;
  private static final long REFUSAL_NANOS = 750_000_000;

  private record Store(long startNanos, CompletableFuture<Boolean> answer) {}

  private long nowNanos;
  private final CongestionWindow window = new CongestionWindow(() -> nowNanos);
  private final ArrayDeque<Store> shardQueue = new ArrayDeque<>();

  private void submitStore() {
    var _ =
        window
            .submitOperation(
                () -> {
                  shardQueue.add(new Store(nowNanos, new CompletableFuture<>()));
                  return shardQueue.getLast().answer();
                })
            .thenRun(this::submitStore);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3000, 50_000})
  void importUsesTheRateAndNoStoreWaitsUntilItsRefusal(int storesPerSecond) {
    for (int count = 0; count < 2048; count++) {
      submitStore();
    }
    for (int count = 0; count < 10 * storesPerSecond; count++) {
      Store store = shardQueue.remove();
      nowNanos =
          Math.max(nowNanos + 1_000_000_000L / storesPerSecond, store.startNanos() + LATENCY_NANOS);
      assertThat(nowNanos - store.startNanos()).isLessThan(REFUSAL_NANOS);
      store.answer().complete(true);
    }
    assertThat(nowNanos / 1e9).as("the seconds for 10 s of work").isLessThan(10.5);
  }

  @Test
  void operationsThatThrowReleaseTheWindow() {
    List<CompletableFuture<Boolean>> blockers =
        Stream.generate(CompletableFuture<Boolean>::new).limit(128).toList();
    blockers.forEach(blocker -> window.submitOperation(() -> blocker));
    List<CompletableFuture<Object>> results =
        Stream.generate(
                () ->
                    window.submitOperation(
                        () -> {
                          throw new IllegalStateException("the client is closed");
                        }))
            .limit(20_000)
            .toList();
    assertThat(results).noneMatch(CompletableFuture::isDone);

    blockers.getFirst().complete(true);
    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
  }
}
