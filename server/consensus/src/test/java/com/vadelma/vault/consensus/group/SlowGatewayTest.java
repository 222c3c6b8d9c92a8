package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real groups whose shard moves by the comparison of gateways. It prefers g0. */
class SlowGatewayTest {
  /** Far above the noise of a busy test machine. */
  private static final Delay SLOW_PROVIDER = new Delay("provider 3 is slow", 4000);

  @TempDir private Path root;
  private TestCluster cluster;
  private Node preferred;

  private void startColdCluster() throws Exception {
    cluster = new TestCluster(root, 3, 3, 1);
    cluster.nodes.forEach(node -> node.providerDelay = Delay.NONE);
    cluster.nodes.forEach(node -> node.isWarm = false);
    cluster.startAll();
    cluster.appendValues(3);
    // No transfer follows the first election, since no member is warm.
    preferred = cluster.findLeader(0);
  }

  private void startCluster(int gatewayCount) throws Exception {
    cluster = new TestCluster(root, gatewayCount, 3, 1);
    cluster.nodes.forEach(node -> node.providerDelay = Delay.NONE);
    preferred = cluster.nodes.getFirst();
    cluster.startAll();
    waitUntil("g0 leads", () -> preferred.isLeading(0));
    cluster.appendValues(3);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  private void waitUntilPreferredHandsOver(String cause) throws Exception {
    waitUntil("g0 names " + cause, () -> preferred.getStatus().detail().contains(cause));
    waitUntil(
        "another gateway leads",
        () -> cluster.nodes.stream().anyMatch(node -> node != preferred && node.isLeading(0)));
  }

  @Test
  void shardMovesToTheOnlyFastMemberAndReturns() throws Exception {
    startCluster(3);
    preferred.providerDelay = SLOW_PROVIDER;
    cluster.nodes.get(1).providerDelay = SLOW_PROVIDER;
    waitUntilPreferredHandsOver("slower than other gateways, because provider 3 is slow");
    waitUntil("g2 leads", () -> cluster.nodes.get(2).isLeading(0));

    preferred.providerDelay = Delay.NONE;
    waitUntil("g0 leads again", () -> preferred.isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void slowLeaderFinishesItsRefillBeforeItHandsOverToAColdMember() throws Exception {
    startColdCluster();
    long term = preferred.getStatus().term();
    preferred.providerDelay = SLOW_PROVIDER;
    waitUntil(
        "the leader is slow", () -> preferred.getStatus().detail().contains("provider 3 is slow"));
    Thread.sleep(Duration.ofSeconds(3));
    assertThat(preferred.getStatus().term()).isEqualTo(term);

    preferred.isWarm = true;
    waitUntilPreferredHandsOver("provider 3 is slow");
  }

  @Test
  void leaderWithAFaultHandsOverDuringItsRefill() throws Exception {
    startColdCluster();
    long startNanos = System.nanoTime();
    preferred.isDiskFull = true;
    waitUntilPreferredHandsOver("its disk is full");
    // After a minute, any leader would hand over.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(45));
  }

  @Test
  void leaderWithAStalledShardThreadHandsOver() throws Exception {
    startCluster(3);
    var stallEnd = new CompletableFuture<Boolean>();
    preferred.replicas.get(0).getExecutor().execute(stallEnd::join);
    try {
      waitUntilPreferredHandsOver("a shard thread or Raft log has been stalled");
    } finally {
      stallEnd.complete(true);
    }
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void leaderThatCannotServeHandsOverAndNamesEachFault() throws Exception {
    startCluster(3);
    preferred.isDiskFull = true;
    waitUntilPreferredHandsOver("cannot lead, because its disk is full");

    preferred.mayLead = false;
    preferred.isDiskFull = false;
    waitUntilPreferredHandsOver("may be outdated");

    cluster.nodes.forEach(node -> node.unroutableGateways = Set.of(preferred.name));
    preferred.mayLead = true;
    waitUntilPreferredHandsOver("no other member can forward requests to it");
  }

  @Test
  void replicaMovesIfAllMembersAreSlowAndTheReplacedOneDeletesItsLog() throws Exception {
    startCluster(4);
    List<Node> members = cluster.nodes.subList(0, 3);
    Node substitute = cluster.nodes.get(3);
    assertThat(preferred.getStatus().members()).doesNotContain(substitute.name);

    members.forEach(node -> node.providerDelay = SLOW_PROVIDER);
    waitUntil("g3 leads", () -> substitute.isLeading(0));
    List<String> names = substitute.getStatus().members();
    assertThat(names).hasSize(3);
    Node replaced = members.stream().filter(node -> !names.contains(node.name)).findAny().get();
    waitUntil(
        replaced.name + " has an empty log",
        () -> replaced.server.getStatus().stream().anyMatch(status -> status.lastIndex() < 0));
    cluster.appendValues(3);

    cluster.setOnlyDrainingNode(substitute);
    waitUntil("g3 has left", () -> substitute.server.getStatus().isEmpty());
    assertThat(cluster.findLostValues()).isEmpty();
  }
}
