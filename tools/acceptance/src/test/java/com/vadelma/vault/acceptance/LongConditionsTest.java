package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.directory.Precondition;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A burst of writes with 128 ETags each takes more bytes than one log entry holds. */
@ExtendWith(SharedCluster.class)
class LongConditionsTest {
  private static final int BURST_SIZE = 4000;
  private static final int STREAMS_PER_CONNECTION = 200;
  private static final Duration PAUSE = Duration.ofMillis(700);

  @Test
  void burstOfDeletesHaltsNoGateway(TestCluster cluster) throws Exception {
    Map<String, byte[]> records = TestCluster.generateRecords("conditions", 1, 100, 1);
    cluster.storeRecords(records);
    var random = new Random(1);
    ApiRequest delete =
        ApiRequest.forRecord("DELETE", "conditions/0")
            .withHeader("if-match", drawEtags(random))
            .withHeader("if-none-match", drawEtags(random));
    List<String> provider = cluster.nodes.getProviderNodeNames(0);

    try (var client = createClient(cluster)) {
      // The first burst opens the connections. The second waits for a provider, and then passes
      // the barrier at once.
      assertPreconditionsFail(sendBurst(client, delete));
      for (String name : provider) {
        cluster.nodes.pauseNode(name);
      }
      List<CompletableFuture<ApiResponse>> responses = sendBurst(client, delete);
      Thread.sleep(PAUSE);
      for (String name : provider) {
        cluster.nodes.resumeNode(name);
      }
      assertPreconditionsFail(responses);
    }

    assertThat(cluster.nodes.getGatewayNames()).allMatch(cluster.nodes::isRunning);
    cluster.assertRecords(records);
  }

  private static VaultClient createClient(TestCluster cluster) throws IOException {
    return new VaultClient(
        ClientConfig.readClusterFile(cluster.nodes.getClusterFile())
            .disableRetries()
            .setHttp2(true)
            .setConnectionsPerGateway(BURST_SIZE / STREAMS_PER_CONNECTION));
  }

  private static List<CompletableFuture<ApiResponse>> sendBurst(
      VaultClient client, ApiRequest request) {
    return Stream.generate(() -> client.sendAsync(0, request)).limit(BURST_SIZE).toList();
  }

  /** A busy machine may time out any of the requests. */
  private static void assertPreconditionsFail(List<CompletableFuture<ApiResponse>> responses) {
    List<Integer> statuses = responses.stream().map(future -> future.join().getStatus()).toList();
    assertThat(statuses).isSubsetOf(412, 503, 504);
  }

  private static String drawEtags(Random random) {
    return random
        .longs(Precondition.MAX_VERSIONS)
        .mapToObj(version -> '"' + HexFormat.of().toHexDigits(version) + '"')
        .collect(Collectors.joining(","));
  }
}
