package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class IsolatedGatewayAccessTest extends FakeClusterTestBase {
  @Test
  void gatewayThatMissedARevocationRefusesMetrics() throws IOException {
    assertIsolatedGatewayRefuses("/metrics");
  }

  @Test
  @ExpectedFailure(issue = "H10", message = "status of /v1/status at the isolated gateway")
  void gatewayThatMissedARevocationRefusesItsStatus() throws IOException {
    assertIsolatedGatewayRefuses("/v1/status");
  }

  private void assertIsolatedGatewayRefuses(String path) throws IOException {
    String token = issueToken("{'name':'scraper','rights':['ADMIN']}");
    assertThat(fetchStatusCode(2, path, token)).isEqualTo(200);
    cluster.stopGateway(2);
    cluster.send(cluster.createRequest(0, "/v1/admin/credentials/scraper").DELETE());
    assertThat(fetchStatusCode(0, path, token)).isEqualTo(401);
    cluster.stopGateway(1);
    cluster.stopGateway(0);

    cluster.startGateway(2);
    int isolatedStatus = fetchStatusCode(2, path, token);
    cluster.startGateway(0);
    cluster.startGateway(1);

    assertThat(isolatedStatus).as("status of %s at the isolated gateway", path).isIn(401, 503);
  }

  private int fetchStatusCode(int gateway, String path, String token) throws IOException {
    return cluster
        .send(cluster.createRequest(gateway, path).setHeader("Authorization", "Bearer " + token))
        .statusCode();
  }
}
