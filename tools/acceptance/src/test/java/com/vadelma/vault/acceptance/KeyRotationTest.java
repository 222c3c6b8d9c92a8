package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class KeyRotationTest {
  private static final int KEY_BYTES = 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Test
  void recordsOutliveTheirKeyAfterARotationWithOneGatewayDown() throws Exception {
    try (TestCluster cluster = TestCluster.start(TestCluster.createOptions().setShardCount(3))) {
      Map<String, byte[]> records = TestCluster.generateRecords("rotated", 1000, 3000, 1);
      records.putAll(TestCluster.generateRecords("rotated-large", 2, 100_000, 2));
      cluster.storeRecords(records);
      List<byte[]> oldKeys = deriveKeys(cluster);
      assertThat(findKeysInHeap(cluster, "g1", oldKeys)).containsExactlyElementsOf(oldKeys);

      try (var _ = new BackgroundLoad(cluster.client, "load")) {
        cluster.nodes.killNode("g0");
        assertThat(cluster.runCli("keys", "rotate").assertSuccess().getText())
            .contains("[1, 2]", "in use: 1");
        assertThat(cluster.runCli("keys", "retire", "--wait").assertExitCode(2).errorText())
            .contains("keys activate");
        assertThat(activateKeys(cluster, "g0").assertExitCode(5).errorText())
            .contains("lacks a key");
        assertThat(activateKeys(cluster, "g1").assertSuccess().getText()).contains("in use: 2");
        assertThat(cluster.runCli("keys", "retire").assertExitCode(5).errorText())
            .contains("g0 is unreachable");
        var earlyRetirement =
            ForkJoinPool.commonPool().submit(() -> cluster.runCli("keys", "retire", "--wait"));
        cluster.restoreNodes();
        assertThat(cluster.runCli("keys", "retire", "--wait").assertSuccess().getText())
            .contains("Key generations: [2]");
        assertThat(earlyRetirement.join().assertSuccess().getText())
            .contains("Key generations: [2]");
      }

      for (String name : cluster.nodes.getGatewayNames()) {
        assertThat(
                Polling.waitUntil(TIMEOUT, () -> findKeysInHeap(cluster, name, oldKeys).isEmpty()))
            .as("the heap of %s holds no retired key", name)
            .isTrue();
      }

      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      cluster.restoreNodes();
      cluster.assertRecords(records);
    }
  }

  /** Adds a key generation and activates it. */
  static void rotateKeys(TestCluster cluster) throws IOException {
    cluster.runCli("keys", "rotate").assertSuccess();
    activateKeys(cluster, "g0").assertSuccess();
  }

  static CommandResult activateKeys(TestCluster cluster, String gatewayName) throws IOException {
    return cluster.runCli(
        "keys", "activate", loadConfig(cluster, gatewayName).keyringFile().toString());
  }

  private static GatewayConfig loadConfig(TestCluster cluster, String gatewayName) {
    return GatewayConfig.load(cluster.nodes.getNode(gatewayName).bundleDirectory());
  }

  /** Returns the secret of the only generation, and a key that its leaders derive from it. */
  private static List<byte[]> deriveKeys(TestCluster cluster)
      throws IOException, GeneralSecurityException {
    GatewayConfig config = loadConfig(cluster, "g0");
    byte[] keyring = config.keyWrapping().readSecret(config.keyringFile());
    byte[] secret = Arrays.copyOfRange(keyring, keyring.length - KEY_BYTES, keyring.length);
    // The derived key is the second half of a slot key of shard 1, which g1 leads.
    String purpose = "vadelma/1/slot/1/0/0";
    int length = 2 * KEY_BYTES;
    var parameters =
        HKDFParameterSpec.expandOnly(
            new SecretKeySpec(secret, "Generic"), purpose.getBytes(UTF_8), length);
    byte[] derived = KDF.getInstance("HKDF-SHA256").deriveData(parameters);
    return List.of(secret, Arrays.copyOfRange(derived, length - KEY_BYTES, length));
  }

  /** Returns the {@code keys} that occur in a dump of the gateway's reachable objects. */
  private static List<byte[]> findKeysInHeap(
      TestCluster cluster, String gatewayName, List<byte[]> keys) throws IOException {
    Path dump = cluster.nodes.getDataDirectory(gatewayName).resolveSibling("heap.hprof");
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
            Files.readString(cluster.nodes.getNode(gatewayName).pidFile()).strip(),
            "GC.heap_dump",
            dump.toString());
    CommandResult.run(command, new byte[0]).assertSuccess();
    String heap = Files.readString(dump, ISO_8859_1);
    Files.delete(dump);
    return keys.stream().filter(key -> heap.contains(new String(key, ISO_8859_1))).toList();
  }
}
