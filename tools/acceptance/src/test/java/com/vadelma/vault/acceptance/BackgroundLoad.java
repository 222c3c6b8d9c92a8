package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Stores and reads back records until it is closed. Closing throws the first failure. */
final class BackgroundLoad implements AutoCloseable {
  private static final int WORKER_COUNT = 8;

  private final AtomicLong roundTripCount = new AtomicLong();
  private final List<CompletableFuture<Void>> workers;
  private volatile boolean stopped;

  /** Returns once the load is running. */
  BackgroundLoad(VaultClient client, String idPrefix) throws IOException {
    workers =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(
                worker ->
                    CompletableFuture.runAsync(
                        () -> runWorker(client, idPrefix + "/" + worker + "/"),
                        Thread::startVirtualThread))
            .toList();
    waitForProgress();
  }

  private void runWorker(VaultClient client, String idPrefix) {
    for (int step = 0; !stopped; step++) {
      String id = idPrefix + step % 16;
      byte[] body = ("step " + step).getBytes(StandardCharsets.UTF_8);
      client.put(id, body);
      assertThat(client.get(id).orElseThrow().body()).isEqualTo(body);
      roundTripCount.incrementAndGet();
    }
  }

  void waitForProgress() throws IOException {
    long expectedCount = roundTripCount.get() + 10 * WORKER_COUNT;
    assertThat(
            Polling.waitUntil(Duration.ofMinutes(1), () -> roundTripCount.get() >= expectedCount))
        .as("the load makes progress")
        .isTrue();
  }

  @Override
  public void close() {
    stopped = true;
    workers.forEach(CompletableFuture::join);
  }
}
