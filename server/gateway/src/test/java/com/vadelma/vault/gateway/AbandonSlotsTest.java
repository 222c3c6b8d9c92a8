package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbandonSlotsTest extends FakeClusterTestBase {
  private HttpResponse<byte[]> sendRequest(int gateway, String body) throws IOException {
    return cluster.send(
        cluster
            .createRequest(gateway, "/v1/admin/shards/abandon-slots")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  @Test
  void everyGatewayReturnsTheLeadersCount() throws IOException {
    cluster.store.abandonedSlots = CompletableFuture.completedFuture(7L);
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      assertThat(sendRequest(gateway, "{\"shard\":0}").body())
          .asString(UTF_8)
          .contains("\"slot_count\":7");
    }
  }

  @Test
  void refusalAndUnknownOutcomeDiffer() throws IOException {
    cluster.store.abandonedSlots =
        CompletableFuture.failedFuture(new IllegalStateException("slots are returning"));
    HttpResponse<byte[]> refusal = sendRequest(1, "{\"shard\":0}");
    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).asString(UTF_8).contains("slots are returning");

    cluster.store.abandonedSlots = new CompletableFuture<>();
    assertThat(sendRequest(1, "{\"shard\":0}").statusCode()).isEqualTo(504);
  }

  @Test
  void missingOrUnknownShardIsRefused() throws IOException {
    for (String body : new String[] {"{}", "{\"shard\":null}", "{\"shard\":1}", "{\"shard\":-1}"}) {
      assertThat(sendRequest(0, body).statusCode()).as(body).isEqualTo(400);
    }
  }
}
