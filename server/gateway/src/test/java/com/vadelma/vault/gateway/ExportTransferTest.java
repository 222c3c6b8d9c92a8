package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.routing.HostedShard;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An export at a follower during a planned transfer of leadership, which SIGTERM starts. */
class ExportTransferTest extends FakeClusterTestBase {
  private static final String DESCRIPTION = "status of an export during a transfer";
  private static final Duration TRANSFER_DURATION = Duration.ofSeconds(3);

  /** A request that a stalled process handles after one transfer must not decide the result. */
  private static final int TRANSFER_COUNT = 5;

  @Test
  void exportWaitsForTheEndOfATransfer() throws IOException {
    var request = cluster.createRequest(1, "/v1/export/0");
    assertThat(cluster.send(request).statusCode()).isEqualTo(200);
    HostedShard shard = cluster.getFrontEnd(0).getShards().getShard(0);

    for (int transfer = 0; transfer < TRANSFER_COUNT; transfer++) {
      CompletableFuture.supplyAsync(shard::prepareTransfer, shard.getExecutor()).join().join();
      Polling.waitUntil(TRANSFER_DURATION, this::isTransferKnown);
      var response = cluster.sendAsync(request);
      Polling.waitUntil(TRANSFER_DURATION, response::isDone);
      shard.getExecutor().execute(shard::finishTransfer);

      assertThat(response.join().statusCode()).as(DESCRIPTION).isEqualTo(200);
    }
  }

  private boolean isTransferKnown() throws IOException {
    byte[] body = cluster.send(cluster.createRequest(1, "/readyz")).body();
    return new String(body, UTF_8).contains("being transferred");
  }
}
