package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateway 1 cannot connect to gateway 0, which leads. Gateway 2 reaches both. */
class RelayTest extends FakeClusterTestBase {
  private final Socket closedPort = new Socket();

  @BeforeAll
  void breakLink() throws IOException {
    closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    cluster.redirectLink(1, closedPort.getLocalPort());
  }

  @AfterAll
  void closePort() throws IOException {
    closedPort.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 16 << 20})
  void recordIsStoredAndFetchedThroughTheRelay(int size) throws IOException {
    byte[] body = createBody(size);

    assertThat(cluster.send(cluster.createPut(1, "r" + size, body)).statusCode()).isEqualTo(201);
    assertThat(cluster.send(cluster.createRequest(1, "/v1/records/r" + size)).body())
        .isEqualTo(body);
  }

  @Test
  void exportCallsTheLeaderThroughTheRelay() throws IOException {
    assertThat(cluster.send(cluster.createRequest(1, "/v1/export/0")).statusCode()).isEqualTo(200);
  }

  @Test
  void statusNamesTheBrokenLink() throws IOException {
    assertThat(
            parseJson(cluster.send(cluster.createRequest(1, "/v1/status"))).get("network_faults"))
        .hasToString("[\"it reaches gateway g0 only through another one\"]");
  }

  @Test
  void writeIsUnknownIfTheRelayStopsAndLaterOnesAreRefused() throws IOException {
    long writeCount = cluster.store.countWrites();
    cluster.store.delayNanos = TimeUnit.SECONDS.toNanos(2);
    var response = cluster.sendAsync(cluster.createPut(1, "lost", BODY));
    FakeCluster.waitUntil(() -> cluster.store.countWrites() > writeCount);
    cluster.stopGateway(2);

    assertProblem(response.join(), 504, "outcome_unknown");
    assertThat(cluster.send(cluster.createPut(1, "refused", BODY)).statusCode()).isEqualTo(503);
  }
}
