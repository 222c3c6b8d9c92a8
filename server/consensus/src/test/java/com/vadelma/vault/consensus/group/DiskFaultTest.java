package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.consensus.ratis.RatisMember;
import com.vadelma.vault.consensus.ratis.RatisStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFaultTest {
  @TempDir Path root;

  @Test
  void flippedBitsAndTornFilesNeverGiveAWrongState() throws Exception {
    var random = new Random(1);
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(100);
      for (int round = 0; round < 12; round++) {
        cluster.appendValues(20);
        assertThat(cluster.findLostValues()).isEmpty();
        Node node = cluster.nodes.get(random.nextInt(3));
        node.stop();
        try (var paths = Files.walk(node.directory)) {
          for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
            switch (random.nextInt(8)) {
              case 0, 1 -> flipBit(file, random);
              case 2 ->
                  Files.write(
                      file,
                      Arrays.copyOf(
                          Files.readAllBytes(file), random.nextInt((int) Files.size(file) + 1)));
              case 3 -> Files.delete(file);
              default -> {}
            }
          }
        }
        node.start();
      }
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void tornTailsOnAllMembersKeepTheIntactEntries() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(10);
      for (Node node : cluster.nodes) {
        node.stop();
      }
      for (Node node : cluster.nodes) {
        // Half of a record of 100 bytes, followed by preallocated zeros.
        byte[] tail = new byte[4096];
        Arrays.fill(tail, 0, 50, (byte) 100);
        Files.write(node.listSegments().getLast(), tail, StandardOpenOption.APPEND);
      }
      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void damagedCheckpointsOnAllMembersDoNotBecomeAnEmptyState() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      startAndPurgeLog(cluster);
      for (Node node : cluster.nodes) {
        node.stop();
        flipBit(node.getStorage().getCheckpointFile(), new Random(2));
      }
      cluster.startAll();
      Thread.sleep(Duration.ofSeconds(3));

      for (Node node : cluster.nodes) {
        waitUntil(
            "the threshold blocks",
            () -> node.getStatus().detail().contains("below the vote threshold"));
      }
      assertThat(cluster.findLeader(0)).isNull();
    }
  }

  @Test
  void leaderReplacesItsDamagedCheckpointSoThatAWipedMemberCatchesUp() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      startAndPurgeLog(cluster);
      Node wiped = cluster.nodes.get(2);
      wiped.stop();
      DurableFiles.deleteRecursively(wiped.directory);
      for (Node node : cluster.getRunningNodes()) {
        flipBit(node.getStorage().getCheckpointFile(), new Random(3));
      }
      wiped.start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void catchUpThatOutlastsTheTimeoutsAndManyCheckpointsFinishes() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      startAndPurgeLog(cluster);
      Node wiped = cluster.nodes.get(2);
      wiped.stop();
      DurableFiles.deleteRecursively(wiped.directory);
      wiped.loadDelay = Duration.ofSeconds(12);
      wiped.start();
      waitUntil(
          "the checkpoint is loaded",
          () -> {
            cluster.appendValues(5);
            Thread.sleep(50);
            return wiped.replicas.get(0).loadCount.get() > 0;
          });

      assertThat(cluster.findLostValues()).isEmpty();
      assertThat(wiped.replicas.get(0).loadCount).hasValue(1);
    }
  }

  @Test
  void fullDiskDuringACheckpointLosesNothingAndTheNextOneSucceeds() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node node = redirectNextCheckpoint(cluster, "/dev/full");

      waitUntil("a checkpoint exists", () -> Files.exists(node.getStorage().getCheckpointFile()));
      node.stop();
      node.start();

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void failedFsyncIsFatal() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      // This device takes writes and fails fsync.
      Node node = redirectNextCheckpoint(cluster, "/dev/null");

      waitUntil("the host is told", () -> !cluster.fatalErrors.isEmpty());

      assertThat(node.getStorage().getCheckpointFile()).doesNotExist();
      assertThat(cluster.fatalErrors).singleElement().isInstanceOf(IOException.class);
      cluster.fatalErrors.clear();
    }
  }

  @Test
  void memberReopensItsLogAfterAFullDiskButStopsAfterAFailedFsync() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(20);
      GroupMember group = cluster.findLeader(0).server.getGroup(0);
      RatisMember failed = group.getRunningMember();
      var diskFull = new IOException("No space left on device");
      LogEntryProto entry = LogEntryProto.newBuilder().setIndex(1000).build();

      failed.getStateMachine().notifyLogFailed(diskFull, entry);
      waitUntil("Ratis closes", () -> !failed.getLog().isOpened());
      assertThat(cluster.findLostValues()).isEmpty();
      assertThat(cluster.fatalErrors).isEmpty();

      // The same exception, after Ratis has announced the fsync of that entry.
      RatisStateMachine stateMachine = group.getRunningMember().getStateMachine();
      stateMachine.flush(entry.getIndex()).join();
      stateMachine.notifyLogFailed(diskFull, entry);
      waitUntil("the host is told", () -> cluster.fatalErrors.size() == 1);
      cluster.fatalErrors.clear();
    }
  }

  @ParameterizedTest
  @CsvSource({"log_inprogress_, false", "log_inprogress_, true", "log_0-, false", "log_0-, true"})
  void lostSegmentOfARunningMemberIsFatal(String prefix, boolean isReplaced) throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.checkpointIntervalBytes = 128 << 10;
      cluster.startAll();
      cluster.appendValues(40);
      assertThat(cluster.findLostValues()).isEmpty();
      Node node = cluster.nodes.getLast();
      // Lets the checkpointer, which runs every 100 ms, record the closed segment.
      Thread.sleep(Duration.ofSeconds(1));
      Path segment =
          node.listSegments().stream()
              .filter(file -> file.getFileName().toString().startsWith(prefix))
              .findFirst()
              .orElseThrow();

      if (isReplaced) {
        Files.move(
            Files.copy(segment, root.resolve("copy")), segment, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.delete(segment);
      }
      cluster.appendValues(1);

      waitUntil("the host is told", () -> !cluster.fatalErrors.isEmpty());
      node.stop();
      assertThat(cluster.fatalErrors.getFirst()).hasStackTraceContaining(segment + " was deleted");
      cluster.fatalErrors.clear();
      node.start();
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void deletedCheckpointsOfRunningMembersAreWrittenAgain() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      startAndPurgeLog(cluster);
      // Lets a checkpoint in progress finish, which would replace the deleted one in any case.
      Thread.sleep(Duration.ofSeconds(1));
      for (Node node : cluster.nodes) {
        Path checkpoint = node.getStorage().getCheckpointFile();
        Files.delete(checkpoint);
        waitUntil("the checkpoint exists again", () -> Files.exists(checkpoint));
      }
      for (Node node : cluster.nodes) {
        node.stop();
      }
      cluster.startAll();
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  private static Node redirectNextCheckpoint(TestCluster cluster, String device) throws Exception {
    cluster.startAll();
    assertThat(cluster.findLostValues()).isEmpty();
    Node node = cluster.nodes.getFirst();
    Files.createSymbolicLink(node.getStorage().getTemporaryCheckpointFile(), Path.of(device));
    cluster.appendValues(100);
    return node;
  }

  private static void startAndPurgeLog(TestCluster cluster) throws Exception {
    cluster.startAll();
    cluster.appendValues(150);
    for (Node node : cluster.nodes) {
      waitUntil(
          "the first segment is purged",
          () -> {
            List<Path> segments = node.listSegments();
            return !segments.isEmpty()
                && segments.stream()
                    .noneMatch(
                        file -> file.getFileName().toString().matches("log_(0-.*|inprogress_0)"));
          });
    }
  }

  private static void flipBit(Path file, Random random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (content.length > 0) {
      content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
      Files.write(file, content);
    }
  }
}
