package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneGroupTest {
  @TempDir Path root;

  @Test
  void successorIsInAnotherZoneThanTheLeader() throws Exception {
    try (var cluster = new TestCluster(root, 5, 5, 1)) {
      List<Node> nodes = cluster.nodes;
      cluster.startAll();
      waitUntil("g0 leads", () -> nodes.get(0).isLeading(0));
      waitUntil(
          "g0 has a successor", () -> nodes.stream().anyMatch(node -> countUpdates(node) > 0));
      Node firstSuccessor =
          nodes.stream().filter(node -> countUpdates(node) > 0).findFirst().orElseThrow();
      List<Node> others = nodes.stream().skip(1).filter(node -> node != firstSuccessor).toList();

      cluster.setZones(
          new StringBuilder("abbc").insert(nodes.indexOf(firstSuccessor), 'a').toString());

      waitUntil(
          "another zone gets the updates",
          () -> others.stream().anyMatch(node -> countUpdates(node) > 0));
      assertThat(nodes.get(0).isLeading(0)).isTrue();
    }
  }

  @Test
  void withFiveZonesAMemberRestartsWhileAZoneIsLost() throws Exception {
    try (var cluster = new TestCluster(root, 6, 5, 1)) {
      List<Node> nodes = cluster.nodes;
      cluster.setZones("aabcde");
      cluster.startAll();
      assertThat(cluster.findLostValues()).isEmpty();
      nodes.subList(0, 2).forEach(Node::stop);
      cluster.appendValues(1);

      nodes.get(2).stop();
      nodes.get(2).start();

      waitUntil("g2 runs", () -> nodes.get(2).getStatus().role() != Role.WAITING);
      assertThat(cluster.findLostValues()).isEmpty();
    }
  }

  private static int countUpdates(Node node) {
    ListStateMachine replica = node.replicas.get(0);
    return replica == null ? 0 : replica.updateCount.get();
  }
}
