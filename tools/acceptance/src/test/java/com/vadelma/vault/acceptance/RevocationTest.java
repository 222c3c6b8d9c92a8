package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Revokes certificates from a copy of the cluster's directory, so that the list reaches the nodes
 * only over the network, as it does on separate machines.
 */
class RevocationTest {
  private static final Map<String, byte[]> RECORDS =
      TestCluster.generateRecords("stored", 200, 3000, 1);

  @TempDir Path directory;
  private Path adminDirectory;
  private TestCluster cluster;
  private LocalCluster nodes;

  @BeforeEach
  void startCluster() throws IOException {
    Path clusterDirectory = TestCluster.createDirectory();
    LocalCluster.open(clusterDirectory, TestCluster.createOptions());
    adminDirectory = directory.resolve("admin");
    var copy =
        new ProcessBuilder("cp", "-a", clusterDirectory.toString(), adminDirectory.toString());
    CommandResult.run(copy, new byte[0]).assertSuccess();
    cluster = TestCluster.start(clusterDirectory, TestCluster.createOptions());
    nodes = cluster.nodes;
    cluster.storeRecords(RECORDS);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyListenerRefusesRevokedCertificatesWhileTheirNodesReturnWithNewOnes() throws Exception {
    try (var gateway = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var peer = new CopiedCertificate(nodes, "p0-n1", directory.resolve("p0-n1"));
        Socket openRaftSocket = gateway.connectToRaftPort("g1")) {
      assertThat(CopiedCertificate.isStatusAnswered(openRaftSocket)).isTrue();
      assertThat(gateway.isServedByRaftPort("g1")).isTrue();
      assertThat(gateway.isServedByForwardPort("g1")).isTrue();
      assertThat(gateway.isDeleteAnswered("p1-n0")).isTrue();
      // Provider nodes accept only gateways, whether or not a peer's certificate is revoked.
      assertThat(peer.isDeleteAnswered("p0-n0")).isFalse();
      runCertificates("revoke", "g9").assertExitCode(2);
      nodes.killNodes(List.of("g2", "p1-n1"));
      // The Raft port closes a connection that has been idle for 30 s.
      assertThat(CopiedCertificate.isStatusAnswered(openRaftSocket)).isTrue();

      assertThat(runCertificates("revoke", "g0", "p0-n1").assertExitCode(7).errorText())
          .contains("did not confirm it: g2, p1-n1.");

      assertThat(CopiedCertificate.isStatusAnswered(openRaftSocket)).isFalse();
      assertThat(gateway.isServedByRaftPort("g1")).isFalse();
      assertThat(gateway.isServedByForwardPort("g1")).isFalse();
      assertThat(gateway.isDeleteAnswered("p1-n0")).isFalse();
      assertThat(gateway.isDeleteAnswered("p3-n2")).isFalse();
      assertThat(peer.isDeleteAnswered("p0-n0")).isFalse();

      assertGatewayThatWasDownRefuses(gateway, "g2");
      installNewCertificate("g0");
      nodes.waitUntilReady(LocalCluster.START_TIMEOUT);
      assertThat(cluster.runCli("status").getText()).contains("node p0-n1 is unreachable");
      installNewCertificate("p0-n1");
      assertNodeThatWasDownRefuses(gateway, "p1-n1");
      cluster.runCli("status", "--wait", TopologyEditor.WAIT_SECONDS).assertSuccess();
      runCertificates("publish").assertSuccess();
      cluster.assertRecords(RECORDS);

      // No gateway is left to tell the restarted nodes.
      nodes.killAll();
      assertNodeThatWasDownRefuses(gateway, "p1-n0");
      assertGatewayThatWasDownRefuses(gateway, "g1");
      try (var renewed = new CopiedCertificate(nodes, "g0", directory.resolve("renewed"))) {
        assertThat(renewed.isDeleteAnswered("p1-n0")).isTrue();
        assertThat(renewed.isServedByRaftPort("g1")).isTrue();
      }
    }
  }

  /** Sends deletes from before the node's port opens until 2 s after. */
  private void assertNodeThatWasDownRefuses(CopiedCertificate certificate, String name)
      throws Exception {
    nodes.startNode(name);
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> startup =
          executor.submit(
              () -> {
                nodes.waitUntilListening(name);
                Thread.sleep(Duration.ofSeconds(2));
                return null;
              });
      while (!startup.isDone()) {
        assertThat(certificate.isDeleteAnswered(name)).isFalse();
        Thread.sleep(1);
      }
      startup.get();
    }
  }

  /** Uses the first connection that the Raft port accepts. */
  private void assertGatewayThatWasDownRefuses(CopiedCertificate certificate, String name)
      throws IOException {
    nodes.startNode(name);
    assertThat(
            Polling.waitUntil(
                LocalCluster.START_TIMEOUT,
                () -> {
                  try {
                    assertThat(certificate.isServedByRaftPort(name)).isFalse();
                    return true;
                  } catch (ConnectException _) {
                    return false;
                  }
                }))
        .isTrue();
    nodes.waitUntilListening(name);
    assertThat(certificate.isServedByForwardPort(name)).isFalse();
  }

  private void installNewCertificate(String name) throws IOException {
    CopiedCertificate.copyFiles(
        adminDirectory.resolve("bundles").resolve(name).resolve("tls"),
        nodes.getNode(name).bundleDirectory().resolve("tls"));
  }

  private CommandResult runCertificates(String... arguments) throws IOException {
    return TestCluster.runVadelma(
        new byte[0],
        Stream.of(
                List.of("certificates"),
                List.of(arguments),
                List.of("--dir", adminDirectory.toString()))
            .flatMap(List::stream)
            .toList());
  }
}
