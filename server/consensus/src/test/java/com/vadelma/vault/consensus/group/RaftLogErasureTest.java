package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogErasureTest {
  private static final Duration SHORT_DEADLINE = Duration.ofSeconds(4);

  @TempDir Path root;

  @Test
  void idleMembersZeroTheirLogsAndOldCheckpoints() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(100);
      assertThat(cluster.findLostValues()).isEmpty();
      Node follower = cluster.nodes.get(2);
      waitUntil(
          "a checkpoint exists", () -> Files.exists(follower.getStorage().getCheckpointFile()));
      cluster.nodes.forEach(Node::stop);
      List<Path> segments = follower.listSegments();

      // An open file stays readable after its deletion.
      try (InputStream segment = Files.newInputStream(segments.getLast());
          InputStream checkpoint =
              Files.newInputStream(follower.getStorage().getCheckpointFile())) {
        cluster.erasureDeadline = SHORT_DEADLINE;
        cluster.startAll();
        assertThat(cluster.findLostValues()).isEmpty();
        waitUntilLogsAreErased(cluster);

        assertThat(segment.readAllBytes()).isNotEmpty().containsOnly(0);
        assertThat(checkpoint.readAllBytes()).isNotEmpty().containsOnly(0);
      }
    }
  }

  @Test
  void groupWithErasedLogsCatchesUpTransfersAndRestarts() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.erasureDeadline = SHORT_DEADLINE;
      cluster.startAll();
      waitUntil("g0 leads", () -> cluster.nodes.get(0).isLeading(0));
      cluster.appendValues(5);
      waitUntilLogsAreErased(cluster);
      Node wiped = cluster.nodes.get(2);
      wiped.stop();
      DurableFiles.deleteRecursively(wiped.directory);

      wiped.start();
      waitUntil("g2 has caught up", () -> wiped.replicas.get(0).getValues().size() >= 5);
      assertThat(cluster.nodes.get(0).server.transferLeaderships(Duration.ofSeconds(60))).isTrue();
      assertThat(cluster.findLostValues()).isEmpty();
      waitUntilLogsAreErased(cluster);
      cluster.nodes.forEach(Node::stop);
      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void catchUpFromTheLastPurgedEntryLoadsOneCheckpoint() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Duration defaultDeadline = cluster.erasureDeadline;
      cluster.erasureDeadline = SHORT_DEADLINE;
      cluster.startAll();
      assertThat(cluster.findLostValues()).isEmpty();
      // Each log now starts directly after its checkpoint.
      waitUntilLogsAreErased(cluster);
      cluster.nodes.forEach(Node::stop);
      cluster.erasureDeadline = defaultDeadline;
      cluster.startAll();
      assertThat(cluster.findLostValues()).isEmpty();
      waitUntil("g0 leads", () -> cluster.nodes.get(0).isLeading(0));
      Node wiped = cluster.nodes.get(2);
      wiped.stop();
      DurableFiles.deleteRecursively(wiped.directory);
      wiped.loadDelay = Duration.ofSeconds(3);

      wiped.start();
      waitUntil("g2 has a checkpoint", () -> Files.exists(wiped.getStorage().getCheckpointFile()));
      // Makes the leader write a new checkpoint while g2 loads the old one.
      cluster.appendValues(100);

      assertThat(cluster.findLostValues()).isEmpty();
      assertThat(wiped.replicas.get(0).loadCount).hasValue(1);
    }
  }

  @Test
  void restartDoesNotPostponeTheErasure() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(5);
      assertThat(cluster.findLostValues()).isEmpty();
      Node follower = cluster.nodes.get(2);
      follower.stop();
      Files.setLastModifiedTime(
          follower.getStorage().getRatisDirectory(),
          FileTime.from(Instant.now().minus(cluster.erasureDeadline)));

      follower.start();

      waitUntil("the log is erased", () -> follower.listSegments().isEmpty());
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void stateThatARecoveryReplacedIsKeptForHalfTheDeadline() throws Exception {
    try (var cluster = new TestCluster(root, 1, 1, 1)) {
      Node node = cluster.nodes.getFirst();
      Instant expired = Instant.now().minus(cluster.erasureDeadline.dividedBy(2));
      Instant recent = expired.plusSeconds(600);
      for (Instant time : List.of(Instant.EPOCH, expired, recent)) {
        GroupSeeder.seedMember(node.directory, 0, List.of(node.name), null, time);
      }
      Path expiredState = node.directory.resolve("shard-0.replaced-" + expired.toEpochMilli());
      assertThat(expiredState).isNotEmptyDirectory();

      node.start();

      waitUntil("the older state is erased", () -> Files.notExists(expiredState));
      node.stop();
      assertThat(node.directory.resolve("shard-0.replaced-" + recent.toEpochMilli()))
          .isNotEmptyDirectory();
    }
  }

  private static void waitUntilLogsAreErased(TestCluster cluster) throws Exception {
    for (Node node : cluster.nodes) {
      waitUntil(
          "the log of " + node.name + " is erased",
          () -> node.listSegments().isEmpty() && !hasRetainedFile(node));
    }
  }

  private static boolean hasRetainedFile(Node node) throws IOException {
    try (var files = Files.newDirectoryStream(node.getStorage().root(), "erase-*")) {
      return files.iterator().hasNext();
    }
  }
}
