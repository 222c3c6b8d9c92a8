package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.group.GroupSeeder.Seed;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupSeederTest {
  @TempDir Path root;

  @Test
  void seedOfOneMemberDoesNotReplaceReplicasThatServedAfterIt() throws Exception {
    try (var cluster = new TestCluster(root, 5, 5, 1)) {
      seedMembers(cluster, commitAndStop(cluster), 1);
      for (Node node : cluster.nodes.subList(1, 5)) {
        node.start();
      }
      cluster.appendValues(3);

      cluster.nodes.getFirst().start();

      TestCluster.waitUntil("g0 leads", () -> cluster.nodes.getFirst().isLeading(0));
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void seedOfAMajorityReplacesAnOldDisk() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      commitAndStop(cluster);
      cluster.nodes.getLast().saveDisk();
      seedMembers(cluster, commitAndStop(cluster), 2);
      cluster.nodes.getLast().rollBackDisk();

      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void secondSeedWithASlowClockReplacesAnOldDisk() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      seedMembers(cluster, commitAndStop(cluster), 3);
      commitAndStop(cluster);
      cluster.nodes.getLast().saveDisk();
      seedMembers(cluster, commitAndStop(cluster), 2, Instant.now().minus(Duration.ofHours(2)));
      cluster.nodes.getLast().rollBackDisk();

      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  /**
   * A gateway that starts without a leader can raise the term by a million, unknown to a backup.
   */
  @Test
  void secondSeedExceedsTermsThatTheBackupLacks() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Seed first = commitAndStop(cluster);
      seedMembers(cluster, first, 3, Instant.now().plusSeconds(1_000_000));
      long raisedTerm = commitAndStop(cluster).lastTerm();
      cluster.nodes.getLast().saveDisk();
      Checkpoint checkpoint = commitAndStop(cluster).checkpoint();
      seedMembers(cluster, new Seed(checkpoint, raisedTerm - 1_000_100, 0), 2);
      cluster.nodes.getLast().rollBackDisk();

      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void thirdSeedFromABackupWithoutLogEntriesReplacesAnOldDisk() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      seedMembers(cluster, commitAndStop(cluster), 3);
      seedMembers(cluster, commitAndStop(cluster), 3);
      commitAndStop(cluster);
      cluster.nodes.getLast().saveDisk();
      seedMembers(cluster, new Seed(commitAndStop(cluster).checkpoint(), 0, 2), 2);
      cluster.nodes.getLast().rollBackDisk();

      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  /** Without a backup, the third seed has neither the last term nor the number of recoveries. */
  @Test
  @ExpectedFailure(issue = "N-second-recovery-without-backup", message = "the lost values")
  void thirdSeedWithoutABackupReplacesAnOldDisk() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      seedMembers(cluster, commitAndStop(cluster), 3);
      seedMembers(cluster, commitAndStop(cluster), 3);
      commitAndStop(cluster);
      cluster.nodes.getLast().saveDisk();
      seedMembers(cluster, new Seed(commitAndStop(cluster).checkpoint(), 0, 0), 2);
      cluster.nodes.getLast().rollBackDisk();

      cluster.startAll();

      assertThat(cluster.findLostValues()).as("the lost values").isEmpty();
    }
  }

  @Test
  void seededMajorityServesAfterAnOverrideAndAdmitsALateMember() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      seedMembers(cluster, commitAndStop(cluster), 2);
      for (Node node : cluster.nodes.subList(0, 2)) {
        node.start();
      }
      for (Node node : cluster.nodes.subList(0, 2)) {
        TestCluster.waitUntil("it names g2", () -> node.getStatus().detail().contains("[g2]"));
        ConsensusServer.overrideVoteThreshold(node.directory);
      }
      assertThat(cluster.findLostValues()).isEmpty();

      cluster.nodes.getLast().start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  private static Seed commitAndStop(TestCluster cluster) throws Exception {
    cluster.startAll();
    assertThat(cluster.findLostValues()).isEmpty();
    Checkpoint checkpoint = cluster.nodes.getFirst().replicas.get(0).captureCheckpoint();
    long term = cluster.nodes.getFirst().getStatus().term();
    cluster.nodes.forEach(Node::stop);
    return new Seed(checkpoint, term, 0);
  }

  private static void seedMembers(TestCluster cluster, Seed seed, int count) throws IOException {
    seedMembers(cluster, seed, count, Instant.now());
  }

  private static void seedMembers(TestCluster cluster, Seed seed, int count, Instant now)
      throws IOException {
    List<String> members = cluster.nodes.stream().map(node -> node.name).toList();
    for (int i = 0; i < count; i++) {
      GroupSeeder.seedMember(cluster.nodes.get(i).directory, 0, members, i == 0 ? seed : null, now);
    }
  }
}
