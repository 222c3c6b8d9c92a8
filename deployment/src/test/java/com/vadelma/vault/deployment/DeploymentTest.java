package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.crypto.Keyring;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private final Topology topology = Topology.read(TopologyTest.EXAMPLE_FILE);
  @TempDir Path directory;
  private Deployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = Deployment.create(directory.resolve("cluster"), topology);
  }

  @Test
  void providerBundleHoldsOnlyItsConfigurationAndTlsFiles() throws IOException {
    Path bundle = deployment.getBundleDirectory("p2-n1");
    try (var files = Files.walk(bundle).filter(Files::isRegularFile)) {
      assertThat(files.map(file -> bundle.relativize(file).toString()))
          .containsExactlyInAnyOrder(
              "provider.json",
              "tls/node.key",
              "tls/node.pem",
              "tls/gateway-ca.pem",
              "tls/provider-ca.pem");
    }
    assertThat(ProviderConfig.load(bundle).provider()).isEqualTo(2);
  }

  @Test
  void gatewayBundleWorksAfterItIsMoved() throws IOException {
    Path bundle = Files.move(deployment.getBundleDirectory("g1"), directory.resolve("moved"));
    GatewayConfig config = GatewayConfig.load(bundle);

    byte[] keyring = config.keyWrapping().readSecret(config.keyringFile());
    assertThat(Keyring.fromBytes(keyring).getCurrentGeneration()).isEqualTo(1);
    assertThat(NodeTls.load(config.tlsDirectory()).getCertificateExpiry()).isInTheFuture();
  }

  @Test
  void existingKeysAreNeverOverwritten() throws IOException {
    byte[] keyring = Files.readAllBytes(deployment.getAuthorityFile("keyring"));
    assertThatThrownBy(() -> Deployment.create(deployment.getDirectory(), topology))
        .hasMessageContaining("is not empty");
    assertThat(deployment.getAuthorityFile("keyring")).hasBinaryContent(keyring);
  }

  @Test
  void nodeIdIsNeverGivenToAnotherNode() throws IOException {
    assertThat(addNode("first").nodes().getLast().id()).isEqualTo(13);
    Membership membership = addNode("second");
    assertThat(membership.nodes().getLast().id()).isEqualTo(14);
    assertThat(membership.nodes().getFirst().id()).isEqualTo(1);
  }

  @Test
  void memberCannotLeaveTheTopologyUndrained() throws IOException {
    deployment.recordMembership(addNode("first"));
    assertThatThrownBy(() -> deployment.replaceTopology(topology))
        .hasMessageContaining("[first] must be drained");
  }

  @Test
  void fixedKeyCannotChange() throws IOException {
    Path file = deployment.getTopologyFile();
    Files.writeString(file, "shards = 7\n" + Files.readString(file));
    assertThatThrownBy(deployment::writeBundles).hasMessageContainingAll("'shards'", "set it to 3");
  }

  @Test
  void dataPiecesCannotChange() {
    var nodes = new ArrayList<>(topology.nodes());
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      nodes.add(LocalTopology.createNode("added-" + provider, provider, 7100 + provider));
    }
    var options =
        new LocalClusterOptions()
            .overrideSettings(new SettingsOverrides(Map.of("data_pieces", BigDecimal.TWO)));
    Topology coded =
        LocalTopology.updateTopology(topology.withMembers(topology.gateways(), nodes), options);
    assertThatThrownBy(() -> deployment.replaceTopology(coded))
        .hasMessageContainingAll("'settings.data_pieces'", "set it to 1");
  }

  private Membership addNode(String name) throws IOException {
    var nodes = new ArrayList<>(topology.nodes());
    nodes.add(LocalTopology.createNode(name, 3, 7100));
    return deployment.replaceTopology(topology.withMembers(topology.gateways(), nodes));
  }
}
