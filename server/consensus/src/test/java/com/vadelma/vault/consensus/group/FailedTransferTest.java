package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis 3.3.0 keeps a transfer pending if it fails at once, and then rejects every proposal. */
class FailedTransferTest {
  @TempDir Path root;

  @Test
  void leaderCommitsAfterItsRequestToTheTargetHasFailedAtOnce() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node leader = cluster.nodes.get(0);
      Node target = cluster.nodes.get(1);
      cluster.startAll();
      waitUntil("g0 leads", () -> leader.isLeading(0));
      assertThat(cluster.findLostValues()).isEmpty();
      waitUntil(
          "g0 knows that its followers are up to date",
          () ->
              leader.server.getGroup(0).getRunningMember().getAppenders().stream()
                  .allMatch(
                      each ->
                          each.getFollower().getMatchIndex() == leader.getStatus().lastIndex()));
      // The appender keeps its connection, but the request for an election needs another.
      leader.blockedPeers.add(target);

      RaftClientReply reply = transferSynchronously(leader, target);

      assertThat(reply.getException()).hasMessageContaining("COMPLETED_EXCEPTIONALLY");
      assertThat(cluster.proposeValue(leader, 100).get()).isTrue();
    }
  }

  /** Sends the request on the transfer's own thread, as if that thread were paused meanwhile. */
  private static RaftClientReply transferSynchronously(Node leader, Node target) throws Exception {
    RaftServer.Division division = leader.getDivision();
    Field field = division.getClass().getDeclaredField("serverExecutor");
    field.setAccessible(true);
    Object original = field.get(division);
    try (ExecutorService direct =
        new ScheduledThreadPoolExecutor(0) {
          @Override
          public void execute(Runnable task) {
            task.run();
          }
        }) {
      field.set(division, direct);
      return leader
          .server
          .getGroup(0)
          .getRunningMember()
          .transferLeadership(
              target.name, () -> CompletableFuture.completedFuture(true), new CompletableFuture<>())
          .get();
    } finally {
      field.set(division, original);
    }
  }
}
