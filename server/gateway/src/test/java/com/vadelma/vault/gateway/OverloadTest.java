package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest extends FakeClusterTestBase {
  /** Small stores reach the delayed refusals, and large ones the cancelled uploads. */
  @ParameterizedTest(name = "HTTP/2: {0}")
  @ValueSource(booleans = {false, true})
  void refusalsStayRefusalsAndTheClientRecovers(boolean http2) throws IOException {
    var config = cluster.clientConfig.setHttp2(http2).setThreadCount(1).setConnectionsPerGateway(8);
    try (var client = new VaultClient(config.disableRetries())) {
      cluster.store.outcomeEditor = _ -> new Outcome.Refused(Outcome.RefusalCause.OVERLOADED);

      assertRefused(client, http2 ? 1000 : 100, BODY);
      for (int count = 0; count < 10; count++) {
        assertRefused(client, 1, new byte[8 << 20]);
      }

      cluster.store.outcomeEditor = UnaryOperator.identity();
      client.put("recovered", BODY);
      assertThat(client.get("recovered").orElseThrow().body()).isEqualTo(BODY);
    }
  }

  private static void assertRefused(VaultClient client, int storeCount, byte[] body) {
    var stores = IntStream.range(0, storeCount).mapToObj(_ -> client.putAsync("a", body)).toList();
    for (var store : stores) {
      assertThatThrownBy(store::join)
          .hasCauseInstanceOf(RefusedException.class)
          .hasMessageContaining("503");
    }
  }
}
