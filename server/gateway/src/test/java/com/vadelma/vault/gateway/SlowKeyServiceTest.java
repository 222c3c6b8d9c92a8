package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.KeyWrapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowKeyServiceTest extends FakeClusterTestBase {
  @Test
  void rotationWaitsForASlowKeyService() throws IOException {
    byte[] keyring = cluster.readKeyring(0).toBytes();
    for (int gateway : List.of(1, 2)) {
      cluster.stopGateway(gateway);
      Path bundle = cluster.getBundle("g" + gateway);
      // The first call after the creation of the file "delay" takes 11 of the allowed 60 s.
      var wrapping =
          new KeyWrapping(
              null,
              List.of("sh", "-c", "rm \"$0\" 2>/dev/null && sleep 11; base64", bundle + "/delay"),
              List.of("base64", "-d"));
      wrapping.writeSecretDurably(bundle.resolve("keyring"), keyring);
      Path file = bundle.resolve(GatewayConfig.FILE_NAME);
      Json.writeFileDurably(
          file, Json.readFile(file, ObjectNode.class).putPOJO("key_wrapping", wrapping));
      cluster.startGateway(gateway);
      cluster.waitUntilVoting();
      Files.createFile(bundle.resolve("delay"));
    }

    assertThat(cluster.send(createPost(0, "keys/rotate", "")).statusCode())
        .as("status of the rotation")
        .isEqualTo(200);
  }
}
