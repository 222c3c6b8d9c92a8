package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.group.ListStateMachine.Leadership;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests {@code ReplicatedLog.confirmLeadership}. Holding the monitor of a leader's division keeps
 * it from stepping down, as a pause would.
 */
class LeadershipConfirmationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** How long a confirmation that must not arrive is awaited. */
  private static final Duration OBSERVATION_TIME = Duration.ofMillis(700);

  @TempDir Path root;
  private TestCluster cluster;
  private List<Node> nodes;
  private Leadership leadership;

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void eachCallIsConfirmedOnceWithoutALogEntry() throws Exception {
    startCluster(3, 3);
    long lastIndex = nodes.get(0).getStatus().lastIndex();
    var runCounts = new AtomicIntegerArray(5000);

    IntStream.range(0, runCounts.length())
        .parallel()
        .forEach(
            index ->
                leadership
                    .log()
                    .confirmLeadership(leadership.term(), () -> runCounts.incrementAndGet(index)));

    waitUntil(
        "every callback has run",
        () -> IntStream.range(0, runCounts.length()).allMatch(index -> runCounts.get(index) > 0));
    assertThat(leadership.confirmLeadership()).succeedsWithin(TIMEOUT);
    assertThat(IntStream.range(0, runCounts.length()).map(runCounts::get)).containsOnly(1);
    assertThat(nodes.get(0).getStatus().lastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void onlyMemberConfirmsItsOwnTermAndNoOther() throws Exception {
    startCluster(1, 1);

    assertThat(leadership.confirmLeadership()).isDone();
    assertThat(new Leadership(leadership.log(), leadership.term() - 1).confirmLeadership())
        .isNotDone();
    assertThat(new Leadership(leadership.log(), leadership.term() + 1).confirmLeadership())
        .isNotDone();
  }

  @Test
  void oneFollowerOfTwoSufficesEvenWhileItsAppendsAreBlocked() throws Exception {
    startCluster(3, 3);
    nodes.get(2).stop();

    synchronized (nodes.get(0).getDivision()) {
      synchronized (nodes.get(1).getDivision()) {
        assertThat(leadership.confirmLeadership()).succeedsWithin(TIMEOUT);
      }
    }
  }

  @Test
  void oneFollowerOfFourDoesNotSuffice() throws Exception {
    startCluster(5, 5);
    nodes.subList(3, 5).forEach(Node::stop);
    assertThat(leadership.confirmLeadership()).succeedsWithin(TIMEOUT);

    synchronized (nodes.get(0).getDivision()) {
      nodes.get(2).stop();
      assertNotConfirmed(leadership.confirmLeadership());
    }
  }

  @Test
  void partitionedLeaderIsConfirmedOnlyAfterThePartitionHeals() throws Exception {
    startCluster(3, 3);

    synchronized (nodes.get(0).getDivision()) {
      // Draining members ask for no votes, so the term lasts.
      nodes.get(1).server.getGroup(0).startDraining();
      nodes.get(2).server.getGroup(0).startDraining();
      blockPeers(nodes.get(0), nodes.get(1), nodes.get(2));
      CompletableFuture<Void> confirmation = leadership.confirmLeadership();
      assertNotConfirmed(confirmation);

      nodes.get(0).blockedPeers.clear();
      assertThat(confirmation).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void replyToAHeartbeatFromBeforeTheCallConfirmsNothing() throws Exception {
    startCluster(3, 3);
    nodes.get(2).stop();
    DelayingProxy proxy = cluster.proxies.get(1);

    synchronized (nodes.get(0).getDivision()) {
      proxy.holdsReplies = true;
      CompletableFuture<Void> earlier = leadership.confirmLeadership();
      assertNotConfirmed(earlier);
      proxy.oneWayDelay = () -> OBSERVATION_TIME.multipliedBy(2);
      CompletableFuture<Void> later = leadership.confirmLeadership();
      proxy.holdsReplies = false;

      assertThat(earlier).succeedsWithin(TIMEOUT);
      assertNotConfirmed(later);
    }
  }

  @Test
  void deposedLeaderThatReachesItsFollowersIsNotConfirmed() throws Exception {
    startCluster(3, 3);

    synchronized (nodes.get(0).getDivision()) {
      replacePartitionedLeader();
      nodes.get(0).blockedPeers.clear();

      assertNotConfirmed(leadership.confirmLeadership());
      assertThat(nodes.get(0).isLeading(0)).isTrue();
    }
  }

  @Test
  void followerWhoseRestoredDiskLacksItsVoteDoesNotConfirmTheDeposedLeader() throws Exception {
    startCluster(3, 3);
    Node restored = nodes.get(1);
    restored.stop();
    restored.saveDisk();
    restored.start();
    assertThat(cluster.findLostValues()).isEmpty();

    synchronized (nodes.get(0).getDivision()) {
      replacePartitionedLeader();
      restored.stop();
      restored.rollBackDisk();
      restored.blockedPeers.add(nodes.get(2));
      restored.start();
      nodes.get(0).blockedPeers.remove(restored);
      CompletableFuture<Void> confirmation = leadership.confirmLeadership();
      waitUntil("g1 reads its disk", () -> restored.getStatus().term() == leadership.term());
      assertNotConfirmed(confirmation);

      restored.blockedPeers.clear();
      waitUntil("g1 runs", () -> restored.getStatus().role() != Role.WAITING);
      assertNotConfirmed(confirmation);
      assertThat(nodes.get(0).isLeading(0)).isTrue();
    }
  }

  @Test
  void addedMemberConfirmsInPlaceOfTheRemovedOne() throws Exception {
    startCluster(3, 3);
    Node added = cluster.addNode();
    added.start();
    cluster.setOnlyDrainingNode(nodes.get(2));
    waitUntil(
        "g3 replaces g2",
        () -> {
          assertThat(leadership.confirmLeadership()).succeedsWithin(TIMEOUT);
          return nodes.get(2).server.getStatus().isEmpty();
        });

    nodes.get(1).stop();

    assertThat(leadership.confirmLeadership()).succeedsWithin(TIMEOUT);
  }

  private void startCluster(int gatewayCount, int replicaCount) throws Exception {
    cluster = new TestCluster(root, gatewayCount, replicaCount, 1);
    nodes = cluster.nodes;
    for (Node node : nodes) {
      node.addProxy();
    }
    cluster.startAll();
    waitUntil("g0 leads", () -> nodes.get(0).isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
    leadership = nodes.get(0).replicas.get(0).getLeadership();
    assertThat(leadership.confirmLeadership()).succeedsWithin(TIMEOUT);
  }

  private void blockPeers(Node node, Node... peers) {
    node.blockedPeers.addAll(List.of(peers));
    cluster.proxies.forEach(DelayingProxy::dropConnections);
  }

  /** Cuts g0 off until another member has committed an entry. */
  private void replacePartitionedLeader() throws Exception {
    blockPeers(nodes.get(0), nodes.get(1), nodes.get(2));
    waitUntil("g1 or g2 leads", () -> nodes.get(1).isLeading(0) || nodes.get(2).isLeading(0));
  }

  private static void assertNotConfirmed(CompletableFuture<Void> confirmation) throws Exception {
    Thread.sleep(OBSERVATION_TIME);
    assertThat(confirmation).isNotDone();
  }
}
