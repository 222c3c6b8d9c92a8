package com.vadelma.vault.shard.store.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.protocol.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacementTest {
  private static final int SAMPLES_PER_NODE = 10;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 9", "7, 2", "24, 1"})
  void loadsNodesEvenlyAndSeparatesMachines(int machineCount, int nodesPerMachine) {
    List<StorageNode> nodes = createNodes(machineCount, nodesPerMachine);
    int sampleCount = SAMPLES_PER_NODE * nodes.size();
    List<List<StorageNode>> replicaSets =
        IntStream.range(0, sampleCount)
            .mapToObj(
                index ->
                    ReplicaPlacement.chooseReplicas(nodes, (index + 0.5) / sampleCount, random))
            .toList();
    for (List<StorageNode> replicas : replicaSets) {
      assertThat(replicas.stream().map(node -> node.member.machine()).distinct()).hasSize(3);
    }
    var extentCounts =
        replicaSets.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    assertThat(extentCounts).hasSameSizeAs(nodes);
    assertThat(extentCounts.values()).containsOnly(3L * SAMPLES_PER_NODE);
  }

  @Test
  void keepsOneArcOnFewNodes() {
    List<StorageNode> nodes = createNodes(24, 1);
    var usedNodes = new HashSet<StorageNode>();
    for (double position = 0.251; position < 0.375; position += 0.001) {
      usedNodes.addAll(ReplicaPlacement.chooseReplicas(nodes, position, random));
    }
    assertThat(usedNodes).containsExactlyInAnyOrderElementsOf(nodes.subList(6, 11));
  }

  @Test
  void spreadsCopiesOfUnreachableAndFullNodesOverProvider() {
    List<StorageNode> nodes = createNodes(48, 1);
    nodes.get(0).reachable = false;
    nodes.get(2).state = new Response.NodeState(1, true);
    var copyCounts = new HashMap<StorageNode, Integer>();

    for (int count = 0; count < 900; count++) {
      ReplicaPlacement.chooseReplicas(nodes, 0, random)
          .forEach(node -> copyCounts.merge(node, 1, Integer::sum));
    }

    assertThat(copyCounts.remove(nodes.get(1))).isEqualTo(900);
    assertThat(copyCounts).containsOnlyKeys(nodes.subList(3, 48));
    assertThat(copyCounts.values()).allMatch(count -> count < 80);
  }

  @Test
  void keepsOneCopyNextToArcWithoutHealthyNode() {
    List<StorageNode> nodes = createNodes(48, 1);
    nodes.subList(0, 3).forEach(node -> node.reachable = false);

    assertThat(ReplicaPlacement.chooseReplicas(nodes, 0, random))
        .hasSize(3)
        .contains(nodes.get(3))
        .allMatch(node -> node.reachable);
  }

  @Test
  void keepsUnreachableNodeRatherThanTwoCopiesOnOneMachine() {
    List<StorageNode> nodes = createNodes(3, 2);
    nodes.subList(0, 2).forEach(node -> node.reachable = false);

    assertThat(ReplicaPlacement.chooseReplicas(nodes, 0, random))
        .extracting(node -> node.member.machine())
        .hasSize(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void prefersSparesWithMoreSpace() {
    List<StorageNode> nodes = createNodes(3, 1);
    nodes.forEach(node -> node.state = new Response.NodeState(1, false, 1, node.getId()));
    int[] choiceCounts = new int[3];

    for (int count = 0; count < 300; count++) {
      choiceCounts[ReplicaPlacement.chooseSpare(nodes, List.of(), random).orElseThrow().getId()]++;
    }

    assertThat(choiceCounts[0]).isZero();
    assertThat(choiceCounts[1]).isBetween(70, 130);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 12, 3 copies",
    "3, 1, 3 copies",
    "3, 4, 3 copies",
    "4, 1, 3 copies",
    "5, 1, 2+2",
    "6, 1, 4+2",
    "7, 1, 4+2",
    "10, 2, 4+2",
    "11, 1, 8+2",
    "60, 1, 8+2"
  })
  void stripeWidthFollowsTheMachineCount(int machineCount, int nodesPerMachine, String expected) {
    List<StorageMember> members =
        createNodes(machineCount, nodesPerMachine).stream().map(StorageNode::getMember).toList();
    assertThat(Redundancy.forStripes(members)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource({"6, 1, 4, 1", "7, 1, 4, 3", "7, 3, 4, 6", "11, 1, 8, 1", "24, 1, 8, 3"})
  void shardKeepsItsDataNodesAndAllShardsUseAllNodes(
      int machineCount, int nodesPerMachine, int width, int shardCount) {
    List<StorageNode> nodes = createNodes(machineCount, nodesPerMachine);
    var usedNodes = new HashSet<StorageNode>();
    for (int shard = 0; shard < shardCount; shard++) {
      var dataNodes = new HashSet<StorageNode>();
      for (int count = 0; count < 100; count++) {
        List<StorageNode> columns =
            ReplicaPlacement.chooseStripeNodes(nodes, shard, shardCount, width, random);
        assertThat(columns.stream().map(node -> node.member.machine()).distinct())
            .hasSize(width + 2);
        dataNodes.addAll(columns.subList(0, width));
        usedNodes.addAll(columns);
      }
      assertThat(dataNodes).hasSize(width);
    }
    assertThat(usedNodes).hasSameSizeAs(nodes);
  }

  @Test
  void unreachableNodeWithoutASpareTakesParity() {
    List<StorageNode> nodes = createNodes(6, 1);
    nodes.get(1).reachable = false;

    assertThat(ReplicaPlacement.chooseStripeNodes(nodes, 0, 1, 4, random).subList(4, 6))
        .contains(nodes.get(1));
  }

  static List<StorageNode> createNodes(int machineCount, int nodesPerMachine) {
    return IntStream.range(0, machineCount * nodesPerMachine)
        .mapToObj(
            id -> {
              String host = "machine" + id / nodesPerMachine;
              return new StorageNode(
                  new StorageMember(
                      id, "node" + id, 0, "operator", StorageKind.NATIVE, host, host, 1, false),
                  0);
            })
        .toList();
  }
}
