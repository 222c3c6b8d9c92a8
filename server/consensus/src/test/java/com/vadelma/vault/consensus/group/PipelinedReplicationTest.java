package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicates overlapping proposals through proxies that delay bytes and drop connections. */
class PipelinedReplicationTest {
  private static final int PHASE_COUNT = 12;
  private static final int COMMITS_PER_PHASE = 150;

  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(root, 3, 3, 1);
    cluster.checkpointIntervalBytes = 64 << 20;
    for (Node node : cluster.nodes) {
      node.addProxy();
    }
    cluster.startAll();
    waitUntil("g0 leads", () -> cluster.nodes.get(0).isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void entriesReachAFollowerBeforeItsEarlierRepliesAndCommitOnlyAfterThem() throws Exception {
    cluster.nodes.get(2).stop();
    cluster.appendValues(3);
    RaftLog followerLog = getLog(cluster.nodes.get(1));
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    cluster.proxies.get(1).holdsReplies = true;
    // A heartbeat may take the fourth position of the pipeline.
    for (int count = 0; count < 3; count++) {
      long index = followerLog.getNextIndex();
      results.add(cluster.proposeValue(cluster.nodes.get(0), 1000));
      waitUntil("the follower syncs entry " + index, () -> followerLog.getFlushIndex() >= index);
    }
    assertThat(results).noneMatch(CompletableFuture::isDone);

    cluster.proxies.get(1).holdsReplies = false;
    assertThat(results).allMatch(CompletableFuture::join);
  }

  @Test
  void commitsStayOnAMajorityThroughDelaysReconnectionsAndElections() throws Exception {
    var random = new Random(1);
    // One chunk in 50 is late enough for its connection to be replaced meanwhile.
    for (DelayingProxy proxy : cluster.proxies) {
      proxy.oneWayDelay =
          () -> Duration.ofMillis(random.nextInt(50) == 0 ? 100 : random.nextInt(1, 8));
    }
    var commitCount = new AtomicInteger();
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      int requiredCount = commitCount.get() + COMMITS_PER_PHASE;
      waitUntil(
          requiredCount + " entries commit",
          () -> {
            proposeBurst(random, commitCount);
            if (random.nextInt(15) == 0) {
              cluster.proxies.get(random.nextInt(3)).dropConnections();
            }
            return commitCount.get() >= requiredCount;
          });
      if (phase % 2 == 1) {
        startElection(cluster.nodes.get(1 + random.nextInt(2)));
      }
    }
    assertThat(cluster.findLostValues()).isEmpty();
    assertThat(cluster.nodes.get(0).server.getGroup(0).getState().term()).isGreaterThan(2);
  }

  @Test
  void newLeaderIsElectedAndCommitsWithoutAHandshake() throws Exception {
    // Lets the polls replace the spare connections that the first election used.
    Thread.sleep(1000);
    cluster.proxies.forEach(proxy -> proxy.ignoresNewConnections = true);
    startElection(cluster.nodes.get(1));

    waitUntil("g1 commits in its term", () -> cluster.nodes.get(1).isLeading(0));
  }

  private void proposeBurst(Random random, AtomicInteger commitCount) throws Exception {
    for (int count = 0; count < 5; count++) {
      Node leader = cluster.findLeader(0);
      if (leader != null) {
        // The larger entries span several TLS records.
        var _ =
            cluster
                .proposeValue(leader, random.nextInt(10) == 0 ? 100_000 : 500)
                .thenAccept(isCommitted -> commitCount.addAndGet(isCommitted ? 1 : 0));
        checkCommitIsOnAMajority(leader);
      }
      Thread.sleep(1);
    }
  }

  private void checkCommitIsOnAMajority(Node leader) throws IOException {
    long commitIndex = getLog(leader).getLastCommittedIndex();
    List<Long> flushIndexes = new ArrayList<>();
    for (Node node : cluster.nodes) {
      flushIndexes.add(getLog(node).getFlushIndex());
    }
    assertThat(flushIndexes.stream().filter(index -> index >= commitIndex))
        .as("flushIndexes=%s, commitIndex=%d", flushIndexes, commitIndex)
        .hasSizeGreaterThanOrEqualTo(2);
  }

  private static void startElection(Node candidate) throws IOException {
    String leader = candidate.server.getGroup(0).getState().leader();
    if (leader != null && !leader.equals(candidate.name)) {
      candidate.server.getGroup(0).getRunningMember().replaceLeader(leader);
    }
  }

  private static RaftLog getLog(Node node) throws IOException {
    return node.server.getGroup(0).getRunningMember().getLog();
  }
}
