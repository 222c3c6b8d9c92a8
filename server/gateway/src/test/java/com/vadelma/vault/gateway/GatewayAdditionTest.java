package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayAdditionTest {
  /** No gateway of a {@link FakeCluster} listens on its Raft port. */
  @Test
  void gatewayWithAClosedRaftPortIsRefused(@TempDir Path directory) throws Exception {
    try (var cluster = new FakeCluster(directory)) {
      var document = cluster.getFrontEnd(0).getDocuments().getMembership();
      Membership initial = document.get();
      long version = initial.version() + 1;
      document.updateValue(
          _ -> new Membership(version, initial.gateways().subList(0, 2), initial.nodes()));

      byte[] body = Json.toBytes(new Membership(version + 1, initial.gateways(), initial.nodes()));
      var response =
          cluster.send(
              cluster
                  .createRequest(0, "/v1/admin/membership")
                  .PUT(HttpRequest.BodyPublishers.ofByteArray(body)));

      assertThat(response.statusCode()).isEqualTo(409);
      assertThat(new String(response.body(), UTF_8))
          .contains("g2 does not answer", "port " + cluster.getConfig(2).raftPort());
      assertThat(document.get().version()).isEqualTo(version);
    }
  }
}
