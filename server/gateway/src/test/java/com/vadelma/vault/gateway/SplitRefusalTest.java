package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class SplitRefusalTest extends FakeClusterTestBase {
  @Test
  void splitIsRefusedWhileAGatewayIsStopped() throws IOException {
    cluster.stopGateway(2);

    HttpResponse<byte[]> response =
        cluster.send(
            cluster
                .createRequest(0, "/v1/admin/shards")
                .PUT(HttpRequest.BodyPublishers.ofString("{\"shard_count\":2}")));

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(parseJson(response).toString()).contains("every gateway must be reachable");
    assertThat(cluster.getFrontEnd(0).getDocuments().getShardMap().get().countShards()).isOne();
  }
}
