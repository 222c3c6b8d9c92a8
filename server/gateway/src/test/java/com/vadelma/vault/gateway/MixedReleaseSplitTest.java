package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class MixedReleaseSplitTest extends FakeClusterTestBase {
  @Test
  void splitIsRefusedWhileAGatewayRunsAnEarlierRelease() throws IOException {
    var status = (ObjectNode) parseJson(cluster.send(cluster.createRequest(2, "/v1/status")));
    GatewayStatus oldStatus =
        Json.MAPPER.treeToValue(status.put("version", "0.3.0"), GatewayStatus.class);
    cluster.getFrontEnd(2).getCallHandlers().addHandler(GatewayStatus.FETCH, _ -> oldStatus);
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      cluster
          .getFrontEnd(gateway)
          .getCallHandlers()
          .addHandler(GatewayStatus.LIST_UNMAPPED_SHARDS, _ -> new int[0]);
    }

    HttpResponse<byte[]> response =
        cluster.send(
            cluster
                .createRequest(0, "/v1/admin/shards")
                .PUT(HttpRequest.BodyPublishers.ofString("{\"shard_count\":2}")));

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(parseJson(response).toString()).contains("run release 0.4.0 or later");
    assertThat(cluster.getFrontEnd(0).getDocuments().getShardMap().get().countShards()).isOne();
  }
}
