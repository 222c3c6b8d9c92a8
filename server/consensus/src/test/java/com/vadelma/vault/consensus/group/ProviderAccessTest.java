package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ProviderAccess;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProviderAccessTest {
  /** Longer than the preferred leader must keep up before it gets its shard back. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  @TempDir Path root;

  private final Map<Node, ProviderAccess> accessByNode = new ConcurrentHashMap<>();

  private record Host(Node node, Map<Node, ProviderAccess> accessByNode) implements ReplicaHost {
    @Override
    public ProviderAccess getProviderAccess() {
      return accessByNode.getOrDefault(node, ProviderAccess.CONNECTED);
    }

    @Override
    public LogStateMachine openReplica(int shard) {
      return node.openReplica(shard);
    }

    @Override
    public void closeReplica(int shard) {
      node.closeReplica(shard);
    }

    @Override
    public void onFatalError(Throwable cause) {
      node.onFatalError(cause);
    }
  }

  @Test
  void cutOffLeaderHandsOverOnlyToAConnectedMemberAndIsHeldDown() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node preferred = cluster.nodes.get(0);
      Node successor = cluster.nodes.get(2);
      startNodes(cluster);
      accessByNode.put(cluster.nodes.get(1), ProviderAccess.CUT_OFF);
      accessByNode.put(successor, ProviderAccess.UNSTABLE);
      Thread.sleep(Duration.ofSeconds(1));
      accessByNode.put(preferred, ProviderAccess.CUT_OFF);
      assertTermStays(preferred);

      accessByNode.put(successor, ProviderAccess.CONNECTED);
      waitUntil("g2 leads", () -> successor.isLeading(0));
      accessByNode.put(preferred, ProviderAccess.CONNECTED);
      assertTermStays(successor);
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void preferredLeaderGetsItsShardBackOnlyAfterAProviderOutage() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node first = cluster.nodes.getFirst();
      startNodes(cluster);
      cluster.nodes.forEach(node -> accessByNode.put(node, ProviderAccess.UNSTABLE));
      Thread.sleep(Duration.ofSeconds(1));
      cluster.nodes.forEach(node -> accessByNode.put(node, ProviderAccess.CUT_OFF));
      // Makes g1 the preferred leader.
      cluster.setOnlyDrainingNode(first);
      assertTermStays(first);

      accessByNode.put(cluster.nodes.get(1), ProviderAccess.CONNECTED);
      waitUntil("g1 leads", () -> cluster.nodes.get(1).isLeading(0));
    }
  }

  private void startNodes(TestCluster cluster) throws Exception {
    for (Node node : cluster.nodes) {
      var tls = cluster.issueCertificate(NodeIdentity.ofGateway(node.name));
      node.server = ConsensusServer.start(node.createConfig(tls), new Host(node, accessByNode));
    }
    waitUntil("g0 leads", () -> cluster.nodes.getFirst().isLeading(0));
  }

  private static void assertTermStays(Node leader) throws InterruptedException {
    long term = leader.getStatus().term();
    Thread.sleep(OBSERVATION_TIME);
    assertThat(leader.getStatus().term()).isEqualTo(term);
    assertThat(leader.isLeading(0)).isTrue();
  }
}
