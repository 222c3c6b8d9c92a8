package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainedGatewaySplitTest extends FakeClusterTestBase {
  @Test
  void stoppedGatewayBlocksASplitOnlyUntilItIsDrained() throws Exception {
    for (int gateway : List.of(0, 1)) {
      cluster
          .getFrontEnd(gateway)
          .getCallHandlers()
          .addHandler(GatewayStatus.LIST_UNMAPPED_SHARDS, _ -> new int[0]);
    }
    ClusterDocuments documents = cluster.getFrontEnd(0).getDocuments();
    cluster.stopGateway(2);
    assertThat(requestSplit()).isEqualTo(409);

    documents
        .getMembership()
        .updateValue(
            current ->
                new Membership(
                    current.version() + 1, current.gateways(), current.nodes(), List.of("g2")));
    int status = requestSplit();
    cluster.startGateway(2);

    assertThat(status).isEqualTo(200);
    assertThat(documents.getShardMap().get().countShards()).isEqualTo(2);
  }

  private int requestSplit() throws IOException {
    var body = HttpRequest.BodyPublishers.ofString("{\"shard_count\":2}");
    return cluster.send(cluster.createRequest(0, "/v1/admin/shards").PUT(body)).statusCode();
  }
}
