package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class AvailabilityTest {
  private static final Duration REFUSAL_DEADLINE = Duration.ofSeconds(2);

  private final TestCluster cluster;

  AvailabilityTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void everythingWorksWithOneNodeDownInEachProviderAndOneGatewayDown() throws IOException {
    Map<String, byte[]> earlier = TestCluster.generateRecords("degraded/earlier", 6000, 2000, 1);
    cluster.storeRecords(earlier);

    cluster.nodes.killNodes(List.of("p0-n0", "p1-n1", "p2-n2", "p3-n0", "g1"));
    cluster.assertRecords(earlier);
    Map<String, byte[]> later = TestCluster.generateRecords("degraded/later", 100, 20_000, 2);
    cluster.storeRecords(later);
    cluster.runCli("delete", "degraded/earlier/0").assertSuccess();
    cluster.runCli("get", "degraded/earlier/0").assertExitCode(3);
    cluster.assertRecords(later);

    cluster.restoreNodes();
    cluster.assertRecords(later);
  }

  @ParameterizedTest(name = "frozen: {0}")
  @ValueSource(booleans = {false, true})
  void everyOperationIsRefusedWhileAProviderIsAwayAndServiceResumes(boolean frozen)
      throws IOException {
    Map<String, byte[]> records = TestCluster.generateRecords("outage/" + frozen, 12, 100, 3);
    cluster.storeRecords(records);
    cluster.assertRecords(records);

    List<String> names = cluster.nodes.getProviderNodeNames(2);
    if (frozen) {
      for (String name : names) {
        cluster.nodes.pauseNode(name);
      }
    } else {
      cluster.nodes.killNodes(names);
    }
    // The first pass meets the outage before the gateways have noticed it.
    assertAllRefused(List.copyOf(records.keySet()));
    assertAllRefused(List.copyOf(records.keySet()));
    assertThat(cluster.client.send(0, ApiRequest.of("GET", "/livez")).getStatus()).isEqualTo(200);

    cluster.restoreNodes();
    cluster.assertRecords(records);
  }

  private void assertAllRefused(List<String> ids) {
    var checks = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < ids.size(); index++) {
      String id = ids.get(index);
      for (ApiRequest request :
          List.of(
              ApiRequest.forRecord("GET", id),
              ApiRequest.forRecord("HEAD", id),
              ApiRequest.forRecord("GET", id + "/absent"),
              ApiRequest.forRecord("PUT", id).withBody(new byte[1]),
              ApiRequest.forRecord("PUT", id).withHeader("If-None-Match", "*"),
              ApiRequest.forRecord("DELETE", id))) {
        checks.add(
            cluster
                .client
                .sendAsync(index % 3, request)
                .orTimeout(REFUSAL_DEADLINE.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(
                    response -> {
                      assertThat(response.getStatus())
                          .as("%s %s", request.method(), request.path())
                          .isEqualTo(503);
                      assertThat(response.getHeader("retry-after")).isNotNull();
                    }));
      }
    }
    checks.forEach(CompletableFuture::join);
  }
}
