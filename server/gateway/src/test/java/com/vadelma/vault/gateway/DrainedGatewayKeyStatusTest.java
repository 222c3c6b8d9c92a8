package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainedGatewayKeyStatusTest extends FakeClusterTestBase {
  private static final String SILENT_VOTER = "a gateway did not report its keys";

  @Test
  void onlyASilentVoterCountsAsAMissingKeyring() throws Exception {
    ClusterDocuments documents = cluster.getFrontEnd(0).getDocuments();
    documents.getKeyring().updateValue(keyring -> keyring.addGeneration(new SecureRandom()));
    cluster.stopGateway(2);
    assertThat(fetchObstacles()).contains(SILENT_VOTER);
    cluster.startGateway(2);
    cluster.waitUntilVoting();

    documents
        .getMembership()
        .updateValue(
            current ->
                new Membership(
                    current.version() + 1, current.gateways(), current.nodes(), List.of("g2")));

    assertThat(fetchObstacles()).doesNotContain(SILENT_VOTER);
  }

  private List<String> fetchObstacles() throws IOException {
    byte[] body = cluster.send(cluster.createRequest(0, "/v1/admin/keys")).body();
    return Json.fromBytes(body, KeyStatus.class).obstacles();
  }
}
