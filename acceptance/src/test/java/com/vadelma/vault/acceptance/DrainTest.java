package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class DrainTest {
  /**
   * The first client has no retries and no idempotency keys, so it would see any interrupted write.
   */
  @Test
  void leadershipLeavesAndReturnsWithoutAFailedRequest(TestCluster cluster) throws IOException {
    ClientConfig all = ClientConfig.readClusterFile(cluster.nodes.getClusterFile());
    var other =
        new ClientConfig(List.of(all.getGatewayUrls().get(1)), all.getCaFile(), all.getToken());
    waitUntilFirstGatewayLeads(cluster);

    try (var client = new VaultClient(other.disableRetries());
        var load = new BackgroundLoad(client, "drain");
        var http2Client = new VaultClient(all.setHttp2(true));
        var _ = new BackgroundLoad(http2Client, "drain-http2")) {
      cluster.nodes.stopNode("g0");
      load.waitForProgress();
      cluster.restoreNodes();
      waitUntilFirstGatewayLeads(cluster);
      load.waitForProgress();
    }
  }

  @Test
  void requestInProgressIsFinished(TestCluster cluster) throws IOException {
    var records = TestCluster.generateRecords("drain-large", 1, 256 << 10, 1);
    ApiRequest request =
        ApiRequest.forRecord("PUT", "drain-large/0").withBody(records.get("drain-large/0"));

    CompletableFuture<ApiResponse> response =
        cluster.client.sendAsync(0, request.withHeader("idempotency-key", "drain"));
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () ->
            response.isDone()
                || cluster.sumMetric("vadelma_reserved_bytes") > request.body().length);
    cluster.nodes.stopNode("g0");

    assertThat(response.join().getStatus()).isEqualTo(201);
    cluster.assertRecords(records);
  }

  private static void waitUntilFirstGatewayLeads(TestCluster cluster) throws IOException {
    ApiRequest routing = ApiRequest.of("GET", "/v1/routing");
    String url = cluster.getUrl(0, "");
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1), () -> cluster.client.call(routing).getText().contains(url)))
        .isTrue();
  }
}
