package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.consensus.ratis.RatisMember;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteThresholdTest {
  /** Long enough for several elections. */
  private static final Duration ELECTION_WINDOW = Duration.ofSeconds(4);

  @TempDir Path root;

  @Test
  void rolledBackMemberElectsNoStaleLeader() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node holder = leaveOneCopy(cluster);
      Thread.sleep(ELECTION_WINDOW);
      assertThat(cluster.findLeader(0)).isNull();
      assertThat(cluster.nodes.get(1).getStatus().detail()).contains("override-vote-floor");

      holder.start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  /** The control of the test above: once the threshold is overridden, the faults lose an entry. */
  @Test
  void overrideGivesUpTheEntriesOfAnUnreachableMember() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      leaveOneCopy(cluster);

      ConsensusServer.overrideVoteThreshold(cluster.nodes.get(1).directory);

      assertThat(cluster.findLostValues()).hasSize(1);
    }
  }

  @Test
  void startTermExcludesTheTermOfALeaderThatKeptRunning() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      Node leader = cluster.nodes.getFirst();
      TestCluster.waitUntil("g0 leads", () -> leader.isLeading(0));
      for (Node follower : cluster.nodes.subList(1, 3)) {
        follower.stop();
        follower.start();
        assertThat(cluster.findLostValues()).isEmpty();
      }
      long term = leader.getStatus().term();

      leader.stop();
      cluster.appendValues(1);

      assertThat(cluster.findLeader(0).replicas.get(0).getStartTerm()).isLessThan(term);
    }
  }

  @Test
  void startTermIncludesTheTermInWhichBothPeersLostTheirDisks() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      Node survivor = cluster.nodes.getFirst();
      List<Node> peers = cluster.nodes.subList(1, 3);
      TestCluster.waitUntil("g0 leads", () -> survivor.isLeading(0));
      cluster.appendValues(1);
      long term = survivor.getStatus().term();
      peers.forEach(Node::stop);
      TestCluster.waitUntil("g0 steps down", () -> !survivor.isLeading(0));

      for (Node peer : peers) {
        DurableFiles.deleteRecursively(peer.directory);
        peer.start();
      }
      assertThat(cluster.findLostValues()).isEmpty();

      assertThat(survivor.replicas.get(0).getStartTerm()).isGreaterThanOrEqualTo(term);
    }
  }

  @Test
  void secondRestartOfThreeWaitsForTheOverride() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(5);
      assertThat(cluster.findLostValues()).isEmpty();
      Node restarted = cluster.nodes.get(1);
      cluster.nodes.get(2).stop();
      restarted.stop();
      restarted.start();
      waitUntil("the member names g2", () -> restarted.getStatus().detail().contains("[g2]"));
      assertThat(restarted.getStatus().role()).isEqualTo(Role.WAITING);

      ConsensusServer.overrideVoteThreshold(restarted.directory);

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void memberOfFiveRestartsWithOneDeadPeerButNotWithTwo() throws Exception {
    try (var cluster = new TestCluster(root, 5, 5, 1)) {
      cluster.startAll();
      assertThat(cluster.findLostValues()).isEmpty();
      Node restarted = cluster.nodes.get(1);
      cluster.nodes.get(0).stop();
      cluster.nodes.get(2).stop();
      cluster.appendValues(5);
      restarted.stop();
      restarted.start();
      waitUntil("the member names both", () -> restarted.getStatus().detail().contains("[g0, g2]"));

      cluster.nodes.get(2).start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void rolledBackMemberCatchesUpFromASurvivingLeader() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.checkpointIntervalBytes = 4 << 20;
      cluster.startAll();
      assertThat(cluster.findLostValues()).isEmpty();
      Node member = cluster.nodes.get(1);
      member.stop();
      member.saveDisk();
      member.start();
      cluster.appendValues(20);
      assertThat(cluster.findLostValues()).isEmpty();
      member.stop();
      member.rollBackDisk();
      member.start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void wipedMemberWaitsForTheSuccessorOfARemovedMember() throws Exception {
    try (var cluster = new TestCluster(root, 4, 3, 1)) {
      Node wiped = cluster.nodes.get(0);
      Node standby = cluster.nodes.get(1);
      Node removed = cluster.nodes.get(2);
      Node added = cluster.nodes.get(3);
      cluster.startAll();
      waitUntil("g0 leads", () -> wiped.isLeading(0));
      assertThat(cluster.findLostValues()).isEmpty();
      standby.stop();
      cluster.setOnlyDrainingNode(removed);
      waitUntil("g2 deletes its replica", removed.replicas::isEmpty);
      cluster.appendValues(5);
      added.stop();
      wiped.stop();
      DurableFiles.deleteRecursively(wiped.directory);
      standby.start();
      wiped.start();
      Thread.sleep(ELECTION_WINDOW);
      assertThat(cluster.findLeader(0)).isNull();
      waitUntil("g0 names g3", () -> wiped.getStatus().detail().contains("[g3]"));

      added.start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thresholdFromAnUncommittedEntryIsLoweredOnceNoLogHasIt(boolean hasStoppedDrainedGateway)
      throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node leader = cluster.nodes.get(0);
      List<Node> followers = List.copyOf(cluster.nodes.subList(1, 3));
      cluster.startAll();
      waitUntil("g0 leads", () -> leader.isLeading(0));
      assertThat(cluster.findLostValues()).isEmpty();
      if (hasStoppedDrainedGateway) {
        cluster.endVote(cluster.addNode());
      }
      RatisMember member = leader.server.getGroup(0).getRunningMember();
      leader.blockedPeers.addAll(followers);
      followers.forEach(Node::stop);
      // Appends to the log directly, because g0 may have stepped down already.
      TermIndex lastEntry = member.getState().getLastEntry();
      LogEntryProto committed = member.getLog().get(lastEntry.getIndex());
      member
          .getLog()
          .appendEntry(committed.toBuilder().setIndex(lastEntry.getIndex() + 1).build())
          .join();
      followers.getFirst().start();
      startAndWait(followers.getLast());
      waitUntil("g1 runs", () -> followers.getFirst().getStatus().role() != Role.WAITING);
      leader.stop();
      DurableFiles.deleteRecursively(leader.directory);
      leader.blockedPeers.clear();

      leader.start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void memberThatReopensWithATruncatedLogElectsNoStaleLeader() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      reopenWithTruncatedLog(cluster);

      cluster.nodes.get(0).start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void memberStopsIfAnOverrideReplacesEntriesThatItHasApplied() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      reopenWithTruncatedLog(cluster);

      ConsensusServer.overrideVoteThreshold(cluster.nodes.get(1).directory);

      waitUntil("g1 reports a fatal error", () -> !cluster.fatalErrors.isEmpty());
      assertThat(cluster.fatalErrors.removeFirst()).hasMessageContaining("entry that is applied");
    }
  }

  /** Commits entries on g0 and g1 only, stops g0, and lets g1 reopen its log without them. */
  private static void reopenWithTruncatedLog(TestCluster cluster) throws Exception {
    cluster.checkpointIntervalBytes = 4 << 20;
    Node holder = cluster.nodes.get(0);
    Node damaged = cluster.nodes.get(1);
    Node stale = cluster.nodes.get(2);
    cluster.startAll();
    waitUntil("g0 leads", () -> holder.isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
    holder.blockedPeers.add(stale);
    damaged.blockedPeers.add(stale);
    stale.stop();
    startAndWait(stale);
    cluster.appendValues(5);
    waitUntil("g1 applies the entries", () -> damaged.replicas.get(0).getValues().size() > 5);
    RatisMember member = damaged.server.getGroup(0).getRunningMember();
    try (var segment = new RandomAccessFile(damaged.listSegments().getLast().toFile(), "rw")) {
      segment.seek(500);
      int value = segment.read();
      segment.seek(500);
      segment.write(value ^ 1);
    }
    holder.stop();
    holder.blockedPeers.clear();

    member.getStateMachine().notifyLogFailed(new IOException("No space left on device"), null);

    waitUntil("Ratis closes", () -> !member.getLog().isOpened() && !damaged.isLeading(0));
    damaged.blockedPeers.clear();
    waitUntil(
        "g1 waits for g0, or opens Ratis",
        () ->
            damaged.getStatus().detail().contains("[g0]")
                || damaged.getStatus().role() != Role.WAITING);
    assertThat(damaged.getStatus().role()).isEqualTo(Role.WAITING);
  }

  /**
   * Commits one entry on g0 and g1 only, rolls g1 back, lets it start, and stops g0 before it can
   * bring anyone up to date. Returns g0.
   */
  private static Node leaveOneCopy(TestCluster cluster) throws Exception {
    Node holder = cluster.nodes.get(0);
    Node rolledBack = cluster.nodes.get(1);
    Node stale = cluster.nodes.get(2);
    cluster.startAll();
    assertThat(cluster.findLostValues()).isEmpty();
    rolledBack.stop();
    rolledBack.saveDisk();
    startAndWait(rolledBack);
    waitUntil("g0 leads", () -> holder.isLeading(0));
    holder.blockedPeers.add(stale);
    stale.stop();
    startAndWait(stale);
    cluster.appendValues(1);
    holder.blockedPeers.add(rolledBack);
    rolledBack.stop();
    rolledBack.rollBackDisk();
    startAndWait(rolledBack);
    holder.stop();
    holder.blockedPeers.clear();
    return holder;
  }

  private static void startAndWait(Node node) throws Exception {
    node.start();
    waitUntil(node.name + " runs", () -> node.getStatus().role() != Role.WAITING);
  }
}
