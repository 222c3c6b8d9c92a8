package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.consensus.ratis.FollowerAppender;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.RatisMember;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsensusServerTest {
  @TempDir Path root;

  @Test
  void leadersAreSpreadAndReturnAfterFailoverAndDrain() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 6)) {
      cluster.startAll();
      waitUntilLeadersArePreferred(cluster, 6);
      cluster.appendValues(10);
      Node first = cluster.nodes.getFirst();
      first.stop();
      cluster.appendValues(10);
      first.start();
      waitUntilLeadersArePreferred(cluster, 6);

      assertThat(first.server.transferLeaderships(Duration.ofSeconds(60))).isTrue();

      assertThat(cluster.findLostValues()).isEmpty();
      assertThat(cluster.findLeader(0)).isNotEqualTo(first);
    }
  }

  @Test
  void standbyTakesOverFromAGatewayThatLeadsTwoShards() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 2)) {
      Node preferred = cluster.nodes.get(0);
      Node standby = cluster.nodes.get(2);
      cluster.startAll();
      waitUntilLeadersArePreferred(cluster, 2);
      standby.stop();
      assertThat(preferred.server.transferLeaderships(Duration.ofSeconds(60))).isTrue();
      waitUntil("g1 leads both shards", () -> cluster.nodes.get(1).isLeading(0));

      standby.start();

      waitUntil("the standby leads", () -> standby.isLeading(0));
      assertThat(standby.isLeading(1)).isFalse();
    }
  }

  @Test
  void checkpointsBoundTheLogAndSurviveARestartOfAll() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(600);
      for (Node node : cluster.nodes) {
        waitUntil("the log is purged", () -> node.listSegments().size() <= 8);
      }
      cluster.nodes.forEach(Node::stop);
      cluster.startAll();

      assertThat(cluster.findLostValues()).isEmpty();
      cluster.nodes.forEach(node -> assertThat(node.replicas.get(0).loadCount).hasPositiveValue());
    }
  }

  @Test
  void groupsMoveToNewGatewaysAndAwayFromRemovedOnes() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 2)) {
      cluster.startAll();
      cluster.appendValues(200);
      Node leader = cluster.nodes.get(0);
      Node dead = cluster.nodes.get(1);
      dead.stop();
      cluster.removeFromMembership(dead);
      cluster.addNode().start();
      waitUntilMembersAre(cluster, List.of("g0", "g2", "g3"));

      cluster.addNode().start();
      // The Raft port admits only members, so a running gateway must drain before its removal.
      cluster.setOnlyDrainingNode(leader);
      waitUntilMembersAre(cluster, List.of("g2", "g3", "g4"));
      waitUntil("g0 leaves both groups", leader.replicas::isEmpty);
      cluster.removeFromMembership(leader);

      assertThat(cluster.findLostValues()).isEmpty();
      assertThat(Files.exists(leader.getStorage().root())).isFalse();
    }
  }

  @Test
  void busyGroupAbandonsAJoiningMemberThatStops() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(400);
      Node joining = cluster.addNode();
      joining.loadDelay = Duration.ofSeconds(5);
      joining.start();
      cluster.setOnlyDrainingNode(cluster.nodes.get(2));
      appendUntil(
          cluster,
          "g3 downloads a checkpoint",
          () -> Files.exists(joining.getStorage().getCheckpointFile()));
      CompletableFuture<Void> stopped = CompletableFuture.runAsync(joining::stop);
      appendUntil(cluster, "g3 stops", stopped::isDone);
      cluster.removeFromMembership(joining);
      Node replacement = cluster.addNode();
      replacement.start();

      appendUntil(
          cluster,
          "g4 is a member",
          () -> cluster.nodes.getFirst().getStatus().members().contains(replacement.name));
    }
  }

  private static void appendUntil(
      TestCluster cluster, String description, BooleanSupplier condition) throws Exception {
    waitUntil(
        description,
        () -> {
          cluster.appendValues(1);
          return condition.getAsBoolean();
        });
  }

  @Test
  void groupsAndLeadersSpreadOverADoubledCluster() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 6)) {
      cluster.startAll();
      cluster.appendValues(200);
      for (Node node : List.of(cluster.addNode(), cluster.addNode(), cluster.addNode())) {
        node.start();
      }

      waitUntilLeadersArePreferred(cluster, 6);
      waitUntil(
          "each gateway hosts 3 groups",
          () -> cluster.nodes.stream().allMatch(node -> node.replicas.size() == 3));

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void changesOfMembersFinishAlthoughElectionsInterruptThem() throws Exception {
    int shardCount = 4;
    try (var cluster = new TestCluster(root, 4, 3, shardCount)) {
      cluster.setOnlyDrainingNode(cluster.nodes.getLast());
      cluster.startAll();
      for (Node draining : cluster.nodes) {
        cluster.appendValues(10);
        cluster.setOnlyDrainingNode(draining);
        Set<Integer> interruptedShards = new HashSet<>();
        waitUntil(
            draining.name + " leaves all groups",
            () -> {
              for (int shard = 0; shard < shardCount; shard++) {
                if (!interruptedShards.contains(shard)
                    && forceElectionInJointConfiguration(cluster, shard)) {
                  interruptedShards.add(shard);
                }
              }
              return draining.replicas.isEmpty();
            });
      }

      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void deposedLeaderStopsAnAppenderThatIsBlockedOnTheDivision() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      waitUntilLeadersArePreferred(cluster, 1);
      assertThat(cluster.findLostValues()).isEmpty();
      List<FollowerAppender> appenders =
          cluster.nodes.getFirst().server.getGroup(0).getRunningMember().getAppenders();
      // Ratis holds this monitor while it steps down.
      synchronized (appenders.getFirst().getServer()) {
        cluster.nodes.get(1).server.getGroup(0).getRunningMember().replaceLeader("g0");
        waitUntil(
            "an appender is blocked",
            () ->
                Thread.getAllStackTraces().keySet().stream()
                    .anyMatch(
                        thread ->
                            thread.getName().endsWith("LogAppenderDaemon")
                                && thread.getState() == Thread.State.BLOCKED));
        appenders.forEach(appender -> assertThat(appender.stopAsync()).isCompleted());
      }
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  @Test
  void onlyGatewayCertificatesAreAccepted() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      Node node = cluster.nodes.getFirst();
      node.start();
      try (var gateway =
              new PeerNetwork(
                  node.createConfig(cluster.issueCertificate(NodeIdentity.ofGateway("g1"))));
          var provider =
              new PeerNetwork(
                  node.createConfig(
                      cluster.issueCertificate(NodeIdentity.ofProviderNode(0, "g1"))))) {
        assertThat(gateway.sendRequest("g0", FrameType.STATUS, 0, new byte[0])).isNotEmpty();
        assertThatIOException()
            .isThrownBy(() -> provider.sendRequest("g0", FrameType.STATUS, 0, new byte[0]));
      }
    }
  }

  private static boolean forceElectionInJointConfiguration(TestCluster cluster, int shard) {
    for (Node node : cluster.nodes) {
      try {
        RatisMember member = node.server.getGroup(shard).getRunningMember();
        MemberState state = member.getState();
        if (!state.oldMembers().isEmpty()
            && state.leader() != null
            && !state.leader().equals(node.name)) {
          member.replaceLeader(state.leader());
          return true;
        }
      } catch (IOException | IllegalArgumentException notRunning) {
        continue;
      }
    }
    return false;
  }

  private static void waitUntilMembersAre(TestCluster cluster, List<String> expected)
      throws Exception {
    waitUntil(
        "the members are " + expected,
        () -> {
          cluster.appendValues(1);
          return cluster.nodes.getLast().server.getStatus().stream()
                  .filter(status -> status.members().equals(expected))
                  .count()
              == 2;
        });
  }

  private static void waitUntilLeadersArePreferred(TestCluster cluster, int shardCount)
      throws Exception {
    waitUntil(
        "each shard has its preferred leader",
        () ->
            IntStream.range(0, shardCount)
                .allMatch(
                    shard -> cluster.nodes.get(shard % cluster.nodes.size()).isLeading(shard)));
  }
}
