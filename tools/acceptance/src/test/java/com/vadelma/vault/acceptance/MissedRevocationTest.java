package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.group.ConsensusServer;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.provider.ProviderNode;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node missed the revocation of g0, and the revoked certificate reaches it before any member. */
class MissedRevocationTest {
  private static final Label EXTENT = new Label(1, 2);
  private static final Label LABEL = new Label(3, 4);
  private static final byte[] SHARE = "s".repeat(3072).getBytes(StandardCharsets.US_ASCII);

  @TempDir Path directory;
  private LocalCluster nodes;

  @BeforeEach
  void createBundles() throws IOException {
    nodes = LocalCluster.open(directory.resolve("cluster"), new LocalClusterOptions());
    nodes.getDeployment().getRevocations().revokeCertificates(List.of("g0"));
    nodes
        .getDeployment()
        .getRevocations()
        .readList()
        .writeDurably(loadConfig("g1").tlsDirectory().resolve("revocations.crl"));
  }

  @Test
  void providerNodeDelaysTheDeleteUntilAGatewayHasSentTheList() throws Exception {
    var config = ProviderConfig.load(nodes.getNode("p0-n0").bundleDirectory());
    // Loads the TLS classes, so that the handshakes below take a small part of the node's delay.
    try (var _ = ProviderNode.start(config);
        var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("first"))) {
      assertThat(revoked.isDeleteAnswered("p0-n0")).isTrue();
    }
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var member = new CopiedCertificate(nodes, "g1", directory.resolve("g1"));
        var _ = ProviderNode.start(config)) {
      var isAnswered =
          CompletableFuture.supplyAsync(
              () -> revoked.isDeleteAnswered("p0-n0"), Thread::startVirtualThread);
      Thread.sleep(Duration.ofMillis(150));
      assertThat(member.isDeleteAnswered("p0-n0")).isTrue();
      assertThat(isAnswered.join()).isFalse();
    }
  }

  @Test
  void providerNodeThatNoGatewayReachesRefusesTheDelete() throws Exception {
    ProviderConfig config = storeShareWithoutTheList();
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var member = new CopiedCertificate(nodes, "g1", directory.resolve("g1"));
        var _ = ProviderNode.start(config)) {
      assertThat(revoked.sendDelete("p0-n0", EXTENT))
          .as("delete with a revoked certificate")
          .isInstanceOf(Response.Rejected.class);
      assertThat(revoked.sendDelete("p0-n0", Label.getWriteProbeExtent(1)))
          .isInstanceOf(Response.Done.class);
      assertThat(fetchShare(member)).isEqualTo(SHARE);
      assertThat(member.sendDelete("p0-n0", EXTENT)).isInstanceOf(Response.Done.class);
      assertThat(fetchShare(member)).isNull();
      assertThat(revoked.isDeleteAnswered("p0-n0")).isFalse();
    }
  }

  @Test
  void providerNodeThatStartsEmptyRefusesTheDeleteOfItsFirstShare() throws Exception {
    var config = ProviderConfig.load(nodes.getNode("p0-n0").bundleDirectory());
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var member = new CopiedCertificate(nodes, "g1", directory.resolve("g1"));
        var _ = ProviderNode.start(config)) {
      revoked.sendRequest("p0-n0", new Request.Probe());
      assertThat(putShare(member, LABEL)).isInstanceOf(Response.Done.class);

      assertThat(revoked.sendDelete("p0-n0", EXTENT)).isNotInstanceOf(Response.Reply.class);
      assertThat(fetchShare(member)).isEqualTo(SHARE);
    }
  }

  @Test
  @ExpectedFailure(issue = "H10", message = "read with a revoked certificate")
  void providerNodeThatNoGatewayReachesRefusesTheRead() throws Exception {
    ProviderConfig config = storeShareWithoutTheList();
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var _ = ProviderNode.start(config)) {
      assertThat(revoked.sendRequest("p0-n0", new Request.Get(List.of(LABEL))))
          .as("read with a revoked certificate")
          .isNotInstanceOf(Response.Shares.class);
    }
  }

  @Test
  @ExpectedFailure(issue = "H10", message = "put with a revoked certificate")
  void providerNodeThatNoGatewayReachesRefusesThePut() throws Exception {
    ProviderConfig config = storeShareWithoutTheList();
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var _ = ProviderNode.start(config)) {
      assertThat(putShare(revoked, new Label(5, 6)))
          .as("put with a revoked certificate")
          .isNotInstanceOf(Response.Done.class);
    }
  }

  @Test
  @ExpectedFailure(issue = "H10", message = "Raft request with a revoked certificate")
  void gatewayThatReachesNoPeerRefusesTheRevokedCertificate() throws Exception {
    Membership membership = MembershipFile.read(loadConfig("g1").membershipFile());
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var _ = startRaftPort("g2", membership)) {
      assertThat(revoked.isServedByRaftPort("g2"))
          .as("Raft request with a revoked certificate")
          .isFalse();
    }
  }

  @Test
  void gatewayFetchesTheListBeforeItOpensItsRaftPort() throws Exception {
    Membership membership = MembershipFile.read(loadConfig("g1").membershipFile());
    // g1 has a wrong port for g2, and so cannot send it the list.
    var wrongAddress = new GatewayMember("g2", "127.0.0.1", 0, 0, FreePorts.findRange(1), false);
    var g0 = membership.gateways().getFirst();
    var oneWay = new Membership(1, List.of(g0, wrongAddress), List.of());
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"));
        var member = new CopiedCertificate(nodes, "g1", directory.resolve("g1"));
        var _ = startRaftPort("g1", oneWay);
        var _ = startRaftPort("g2", membership)) {
      assertThat(revoked.isServedByRaftPort("g2")).isFalse();
      assertThat(member.isServedByRaftPort("g2")).isTrue();
    }
  }

  @Test
  void clientWithTheListSendsNoTokenToARevokedCertificate() throws Exception {
    assertClientSendsNoToken(true);
  }

  @Test
  @ExpectedFailure(issue = "H10", message = "token sent to a revoked certificate")
  void clientWithoutTheListSendsNoTokenToARevokedCertificate() throws Exception {
    assertClientSendsNoToken(false);
  }

  private void assertClientSendsNoToken(boolean hasList) throws Exception {
    var hasReceivedToken = new AtomicBoolean();
    HttpsServer server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    var url = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
    ClientConfig files = ClientConfig.readClusterFile(nodes.getClusterFile());
    try (var revoked = new CopiedCertificate(nodes, "g0", directory.resolve("g0"))) {
      if (hasList) {
        nodes.getDeployment().writeBundles();
      }
      server.setHttpsConfigurator(new HttpsConfigurator(revoked.getContext()));
      server.createContext(
          "/",
          exchange -> {
            if (exchange.getRequestHeaders().containsKey("Authorization")) {
              hasReceivedToken.set(true);
            }
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
          });
      server.start();
      try (var client =
          new VaultClient(new ClientConfig(List.of(url), files.getCaFile(), files.getToken()))) {
        client.deleteAsync("Patient/1").exceptionally(_ -> null).join();
      }
    } finally {
      server.stop(0);
    }
    assertThat(hasReceivedToken).as("token sent to a revoked certificate").isFalse();
  }

  /** Stores {@link #SHARE} on p0-n0 through g2, which lacks the list too, and stops the node. */
  private ProviderConfig storeShareWithoutTheList() throws Exception {
    var config = ProviderConfig.load(nodes.getNode("p0-n0").bundleDirectory());
    try (var member = new CopiedCertificate(nodes, "g2", directory.resolve("g2"));
        var _ = ProviderNode.start(config)) {
      assertThat(putShare(member, LABEL)).isInstanceOf(Response.Done.class);
    }
    return config;
  }

  private static Response putShare(CopiedCertificate sender, Label label) {
    return sender.sendRequest("p0-n0", new Request.Put(1, EXTENT, List.of(label), SHARE));
  }

  private static byte[] fetchShare(CopiedCertificate sender) {
    var response = (Response.Shares) sender.sendRequest("p0-n0", new Request.Get(List.of(LABEL)));
    return response.shares().getFirst();
  }

  private GatewayConfig loadConfig(String name) {
    return GatewayConfig.load(nodes.getNode(name).bundleDirectory());
  }

  private ConsensusServer startRaftPort(String name, Membership membership) throws IOException {
    GatewayConfig gateway = loadConfig(name);
    int shardCount = 0;
    return ConsensusServer.start(
        new ConsensusConfig(
            name,
            new InetSocketAddress(gateway.host(), gateway.raftPort()),
            directory.resolve("raft-" + name),
            () -> shardCount,
            gateway.replicaCount(),
            () -> membership,
            NodeTls.load(gateway.tlsDirectory()),
            Long.MAX_VALUE,
            Duration.ofDays(1)),
        new EmptyHost());
  }

  private static final class EmptyHost implements ReplicaHost {
    @Override
    public LogStateMachine openReplica(int shard) {
      throw new AssertionError("the gateway hosts no shard");
    }

    @Override
    public void closeReplica(int shard) {
      throw new AssertionError("the gateway hosts no shard");
    }

    @Override
    public void onFatalError(Throwable cause) {
      throw new AssertionError(cause);
    }
  }
}
