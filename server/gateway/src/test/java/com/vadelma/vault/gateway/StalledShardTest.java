package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledShardTest {
  private static final int CLIENT_TIMEOUT_SECONDS = 10;

  @Test
  void requestThatIsQueuedAtAStalledShardThreadIsRefused(@TempDir Path directory) throws Exception {
    try (var cluster = new FakeCluster(directory)) {
      var stallEnd = new CompletableFuture<Boolean>();
      cluster.getFrontEnd(0).getShards().getShard(0).getExecutor().execute(stallEnd::join);
      try {
        int status =
            cluster
                .httpClient
                .sendAsync(
                    cluster.createRequest(1, "/v1/records/stalled").build(),
                    HttpResponse.BodyHandlers.discarding())
                .thenApply(HttpResponse::statusCode)
                .completeOnTimeout(0, CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        assertThat(status).as("the status of a fetch at a stalled shard thread").isEqualTo(503);
      } finally {
        stallEnd.complete(true);
      }
    }
  }

  @Test
  void queuedStoreIsRefusedAndStartedStoreIsUnknown(@TempDir Path directory) throws Exception {
    try (var cluster = new FakeCluster(directory)) {
      var stallStart = new CompletableFuture<Boolean>();
      var stallEnd = new CompletableFuture<Boolean>();
      cluster.store.outcomeEditor =
          outcome -> {
            stallStart.complete(true);
            stallEnd.join();
            return outcome;
          };
      try {
        var started = cluster.sendAsync(cluster.createPut(1, "started", new byte[1]));
        stallStart.get(CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        var queued = cluster.sendAsync(cluster.createPut(0, "queued", new byte[1]));

        assertThat(started.get(CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS).statusCode())
            .isEqualTo(504);
        assertThat(queued.get(CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS).statusCode())
            .isEqualTo(503);
      } finally {
        stallEnd.complete(true);
      }

      assertThat(cluster.send(cluster.createRequest(0, "/v1/records/queued")).statusCode())
          .isEqualTo(404);
      cluster.checkNothingIsHeld();
    }
  }
}
