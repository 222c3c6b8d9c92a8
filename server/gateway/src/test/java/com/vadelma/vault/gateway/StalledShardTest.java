package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.testing.ExpectedFailure;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledShardTest {
  private static final int CLIENT_TIMEOUT_SECONDS = 10;

  @Test
  @ExpectedFailure(issue = "A5", message = "the status of a fetch at a stalled shard thread")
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
}
