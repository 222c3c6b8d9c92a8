package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class IsolatedGatewayAccessTest extends FakeClusterTestBase {
  @Test
  @ExpectedFailure(issue = "H10", message = "status of /metrics at the isolated gateway")
  void gatewayThatMissedARevocationRefusesMetrics() throws IOException {
    String token = issueToken("{'name':'scraper','rights':['ADMIN']}");
    assertThat(fetchMetricsStatus(2, token)).isEqualTo(200);
    cluster.stopGateway(2);
    cluster.send(cluster.createRequest(0, "/v1/admin/credentials/scraper").DELETE());
    assertThat(fetchMetricsStatus(0, token)).isEqualTo(401);
    cluster.stopGateway(1);
    cluster.stopGateway(0);

    cluster.startGateway(2);
    int isolatedStatus = fetchMetricsStatus(2, token);
    cluster.startGateway(0);
    cluster.startGateway(1);

    assertThat(isolatedStatus).as("status of /metrics at the isolated gateway").isIn(401, 503);
  }

  private int fetchMetricsStatus(int gateway, String token) throws IOException {
    return cluster
        .send(
            cluster
                .createRequest(gateway, "/metrics")
                .setHeader("Authorization", "Bearer " + token))
        .statusCode();
  }
}
