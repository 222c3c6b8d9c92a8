package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessorTest {
  /** Longer than the preferred leader must keep up before it gets its shard back. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  @TempDir Path root;

  @Test
  void coldWinnerHandsOverWithoutServingAndColdPreferredLeaderWaits() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node preferred = cluster.nodes.get(0);
      cluster.startAll();
      waitUntil("g0 leads", () -> preferred.isLeading(0));
      Node cold = cluster.nodes.get(1);
      Node warm = cluster.nodes.get(2);
      getReplica(cold).warmCondition = () -> false;
      getReplica(preferred).warmCondition = getReplica(preferred)::isLeading;
      // Gives g1 the time to poll g2.
      waitForUpdates(cluster, 10);

      int leadershipCount = getReplica(cold).leadershipCount.get();
      long term = preferred.getStatus().term();
      waitUntil(
          "g1 wins an election",
          () -> {
            preferred
                .server
                .getGroup(0)
                .getRunningMember()
                .transferLeadership(
                    cold.name,
                    () -> CompletableFuture.completedFuture(true),
                    new CompletableFuture<>())
                .handle((_, _) -> true)
                .join();
            return cold.getStatus().term() > term;
          });
      waitUntil("g2 leads", () -> warm.isLeading(0));
      assertThat(getReplica(cold).leadershipCount).hasValue(leadershipCount);

      int updateCount = getReplica(preferred).updateCount.get();
      waitUntil("g0 is the successor", () -> getReplica(preferred).updateCount.get() > updateCount);
      long warmTerm = warm.getStatus().term();
      Thread.sleep(OBSERVATION_TIME);
      assertThat(warm.getStatus().term()).isEqualTo(warmTerm);

      getReplica(preferred).warmCondition = () -> true;
      waitUntil("g0 leads again", () -> preferred.isLeading(0));
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  /** A late round makes the leader cold before the reports of its successor show the same. */
  @Test
  void leaderThatWasWarmKeepsItsShardWhileItsReadsAreLate() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node preferred = cluster.nodes.get(0);
      cluster.startAll();
      waitUntil("g0 leads", () -> preferred.isLeading(0));
      waitForUpdates(cluster, 10);
      long term = preferred.getStatus().term();

      getReplica(preferred).warmCondition = () -> false;
      Thread.sleep(OBSERVATION_TIME);

      assertThat(preferred.getStatus().term()).isEqualTo(term);
    }
  }

  @Test
  void shardReturnsToItsPreferredLeaderOnlyAfterTheLeaderHasCaughtUp() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node preferred = cluster.nodes.get(0);
      cluster.startAll();
      waitUntil("g0 leads", () -> preferred.isLeading(0));
      List<Node> others = cluster.nodes.subList(1, 3);
      waitUntil(
          "all have replicas",
          () -> others.stream().allMatch(node -> node.replicas.containsKey(0)));
      others.forEach(node -> getReplica(node).isCatchingUp = true);
      preferred.stop();
      cluster.appendValues(1);
      preferred.start();
      waitUntil(
          "g0 is the successor",
          () -> preferred.replicas.containsKey(0) && getReplica(preferred).updateCount.get() > 0);

      Thread.sleep(OBSERVATION_TIME);
      assertThat(preferred.isLeading(0)).isFalse();

      others.forEach(node -> getReplica(node).isCatchingUp = false);
      waitUntil("g0 leads again", () -> preferred.isLeading(0));
    }
  }

  @Test
  void preferredLeaderWinsTheFirstElectionAlthoughItLoadsItsCheckpointLast() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node preferred = cluster.nodes.get(0);
      cluster.startAll();
      waitUntil("g0 leads", () -> preferred.isLeading(0));
      cluster.appendValues(100);
      waitUntil(
          "all have checkpoints",
          () ->
              cluster.nodes.stream()
                  .allMatch(node -> Files.exists(node.getStorage().getCheckpointFile())));
      cluster.nodes.reversed().forEach(Node::stop);
      cluster.nodes.forEach(node -> node.loadDelay = Duration.ofSeconds(node == preferred ? 6 : 3));

      cluster.startAll();
      waitUntil("a member leads", () -> cluster.findLeader(0) != null);

      assertThat(cluster.findLeader(0)).isSameAs(preferred);
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void standbyThatStartsLateBecomesTheSuccessor() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 2)) {
      Node otherLeader = cluster.nodes.get(1);
      Node standby = cluster.nodes.get(2);
      cluster.startAll();
      waitUntil("g0 leads", () -> cluster.nodes.get(0).isLeading(0));
      standby.stop();
      int updateCount = getReplica(otherLeader).updateCount.get();
      waitUntil(
          "g1 is the successor", () -> getReplica(otherLeader).updateCount.get() > updateCount);

      standby.start();

      waitUntil(
          "the standby is the successor",
          () -> standby.replicas.containsKey(0) && getReplica(standby).updateCount.get() > 0);
    }
  }

  @Test
  void drainingLeaderFinishesItsStreamFirst() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node leader = cluster.nodes.get(0);
      cluster.startAll();
      waitUntil("g0 leads", () -> leader.isLeading(0));
      getReplica(leader).hasBacklog = true;
      waitForUpdates(cluster, 10);

      var drain = new FutureTask<>(() -> leader.server.transferLeaderships(Duration.ofSeconds(30)));
      Thread.startVirtualThread(drain);
      Thread.sleep(Duration.ofSeconds(1));
      assertThat(leader.isLeading(0)).isTrue();

      getReplica(leader).hasBacklog = false;
      assertThat(drain.get()).isTrue();
    }
  }

  private static void waitForUpdates(TestCluster cluster, int count) throws Exception {
    IntSupplier total =
        () -> cluster.nodes.stream().mapToInt(node -> getReplica(node).updateCount.get()).sum();
    int expectedCount = total.getAsInt() + count;
    waitUntil(count + " updates arrive", () -> total.getAsInt() >= expectedCount);
  }

  private static ListStateMachine getReplica(Node node) {
    return node.replicas.get(0);
  }
}
