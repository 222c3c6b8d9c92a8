package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member of five starts without hearing from one peer, which may still count its messages. */
class FiveReplicaTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(1300);

  @TempDir Path root;
  private TestCluster cluster;
  private List<Node> nodes;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(root, 5, 5, 1);
    nodes = cluster.nodes;
    cluster.startAll();
    waitUntil("g0 leads", () -> nodes.get(0).isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void memberOpensOnlyOnceItsPeersRefuseASilentLeaderThatNoneNames() throws Exception {
    List<Node> peers = nodes.subList(2, 5);
    Node restarted = nodes.get(1);
    // A draining member asks for no votes, so only the restart can end the term of g0.
    for (Node peer : peers) {
      peer.server.getGroup(0).startDraining();
    }
    restarted.stop();
    long leaderTerm = getState(nodes.get(0)).term();
    nodes.get(0).stop();
    waitUntil(
        "no peer names g0", () -> peers.stream().allMatch(peer -> getState(peer).leader() == null));

    restarted.start();
    waitUntil("g1 runs", () -> restarted.getStatus().role() != Role.WAITING);

    assertThat(peers).allMatch(peer -> getState(peer).term() > leaderTerm);
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void fourMembersRestartTogetherWithoutTheFifth() throws Exception {
    nodes.forEach(Node::stop);

    for (Node node : nodes.subList(1, 5)) {
      node.start();
    }

    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void memberRestartsWithoutTheLeaderWhileAPeerHasAFullDisk() throws Exception {
    nodes.forEach(Node::stop);
    nodes.get(4).isDiskFull = true;

    // g4 needs no new term, because it hears from all members.
    cluster.startAll();
    waitUntil("g4 waits for space", () -> nodes.get(4).getStatus().detail().contains("is full"));
    cluster.appendValues(1);
    waitUntil("g0 leads again", () -> nodes.get(0).isLeading(0));
    nodes.get(1).stop();
    nodes.get(0).stop();
    nodes.get(1).start();

    waitUntil("g1 runs", () -> nodes.get(1).getStatus().role() != Role.WAITING);
    cluster.appendValues(1);
  }

  @Test
  void membersRefuseASilentLeaderWhoseTermTwoRollbacksHide() throws Exception {
    List<Node> rolledBack = nodes.subList(1, 3);
    for (Node node : rolledBack) {
      node.stop();
      node.saveDisk();
      node.start();
      assertThat(cluster.findLostValues()).isEmpty();
    }
    nodes.subList(3, 5).forEach(Node::stop);
    long knownTerm = getState(nodes.get(0)).term();
    waitUntil(
        "ten terms have passed",
        () -> {
          Node leader = cluster.findLeader(0);
          if (leader != null) {
            Node candidate = nodes.get(leader == nodes.get(0) ? 1 : 0);
            candidate.server.getGroup(0).getRunningMember().replaceLeader(leader.name);
          }
          return getState(nodes.get(0)).term() >= knownTerm + 10;
        });
    rolledBack.forEach(Node::stop);
    long hiddenTerm = getState(nodes.get(0)).term();
    nodes.get(0).stop();
    for (Node node : rolledBack) {
      node.rollBackDisk();
    }

    for (Node node : nodes.subList(1, 5)) {
      node.start();
    }
    assertThat(cluster.findLostValues()).isEmpty();

    assertThat(cluster.getRunningNodes()).allMatch(node -> getState(node).term() > hiddenTerm);
  }

  @Test
  void voteOfAMemberThatStopsBeforeAMajorityKnowsTheTermIsNotCounted() throws Exception {
    Node candidate = nodes.get(1);
    Node stoppedVoter = nodes.get(2);
    // A member answers no vote request while its monitor is held.
    synchronized (nodes.get(0).getDivision()) {
      synchronized (nodes.get(4).getDivision()) {
        synchronized (nodes.get(3).getDivision()) {
          long term = getState(stoppedVoter).term();
          candidate.server.getGroup(0).getRunningMember().replaceLeader("g0");
          waitUntil("g2 votes", () -> getState(stoppedVoter).term() > term);
          Thread.sleep(ELECTION_TIMEOUT.dividedBy(10));
          stoppedVoter.stop();
        }

        long deadlineNanos = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
          assertThat(getState(candidate).role()).isNotEqualTo(Role.LEADER);
          Thread.sleep(10);
        }
      }
    }
    assertThat(cluster.findLostValues()).isEmpty();
  }

  private static MemberState getState(Node node) {
    try {
      return node.server.getGroup(0).getState();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
