package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The preferred leader g0 still sends Raft heartbeats, but cannot serve. */
class FaultyLeaderTest {
  /** Longer than a fault takes to cause a transfer, or a member to get its shard back. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(6);

  private TestCluster cluster;
  private Node preferred;
  private List<Node> followers;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    cluster = new TestCluster(root, 3, 3, 1);
    preferred = cluster.nodes.getFirst();
    followers = List.copyOf(cluster.nodes.subList(1, 3));
    cluster.startAll();
    waitUntil("g0 leads", () -> preferred.isLeading(0));
    cluster.appendValues(3);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void leaderThatMayNotLeadHandsOverUntilItsFaultHasEnded() throws Exception {
    preferred.mayLead = false;
    waitUntilFollowerLeads();
    assertPreferredGetsNoLeadership();

    preferred.mayLead = true;
    waitUntil("g0 leads again", () -> preferred.isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void leaderWithStalledStateMachineHandsOver() throws Exception {
    var stallEnd = new CompletableFuture<Boolean>();
    preferred.replicas.get(0).getExecutor().execute(stallEnd::join);
    try {
      waitUntilFollowerLeads();
    } finally {
      stallEnd.complete(true);
    }
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void leaderToWhichNoMemberCanForwardHandsOver() throws Exception {
    followers.forEach(node -> node.unroutableGateways = Set.of(preferred.name));
    waitUntilFollowerLeads();
  }

  @Test
  void followerWithAFullDiskIsNoTargetOfATransfer() throws Exception {
    Node full = followers.getFirst();
    full.isDiskFull = true;
    waitUntil("g1 is faulty", () -> full.server.getGroup(0).getHealth() == MemberHealth.FAULTY);

    preferred.mayLead = false;
    waitUntilFollowerLeads();

    assertThat(full.replicas.get(0).leadershipCount).hasValue(0);
  }

  private void waitUntilFollowerLeads() throws Exception {
    waitUntil("g1 or g2 leads", () -> followers.stream().anyMatch(node -> node.isLeading(0)));
  }

  private void assertPreferredGetsNoLeadership() throws InterruptedException {
    int leadershipCount = preferred.replicas.get(0).leadershipCount.get();
    Thread.sleep(OBSERVATION_TIME);
    assertThat(preferred.replicas.get(0).leadershipCount).hasValue(leadershipCount);
  }
}
