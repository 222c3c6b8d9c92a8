package com.vadelma.vault.gateway.membership;

import static com.vadelma.vault.gateway.membership.TestCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.shard.api.EngineStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each provider holds 60 MiB of shares, without copies or parity. */
class SpaceCheckTest {
  private final TestCluster cluster = new TestCluster();
  private final Map<String, NodeReport> nodeReports = new HashMap<>();
  private List<ClusterReport.ShardReport> shardReports = List.of();

  SpaceCheckTest() {
    cluster.nodes.forEach(node -> setSpace(node, 60, 100));
  }

  @Test
  void drainFromStripesToCopiesNeedsTwiceTheSpace() {
    setNodes(0, 6, 15, 44);
    assertThat(listDrainObstacles(2))
        .singleElement()
        .asString()
        .contains("provider 0 would need 180 MiB in the layout 3 copies", "only 176 MiB");

    setNodes(0, 6, 15, 45);
    assertThat(listDrainObstacles(2)).isEmpty();
  }

  @Test
  void replacementNodesMustEachHoldACopy() {
    setNodes(3, 6, 0, 60);
    assertThat(listDrainObstacles(3)).isEmpty();

    setNodes(3, 5, 0, 1000);
    setNodes(5, 6, 0, 59);
    assertThat(listDrainObstacles(3)).hasSize(1);
  }

  /** New extents take 90 MiB in 4+2, but the present ones are copied as they are. */
  @Test
  void peersNeedSpaceForThePresentLayout() {
    setNodes(3, 9, 0, 29);
    assertThat(listDrainObstacles(3))
        .singleElement()
        .asString()
        .contains("provider 0 would need 180 MiB", "only 174 MiB");

    setNodes(3, 9, 0, 30);
    assertThat(listDrainObstacles(3)).isEmpty();
  }

  /** The other nodes copy the unreachable node's 60 MiB too. */
  @ParameterizedTest
  @CsvSource({"29, 1", "30, 0"})
  void unreachableNodeCountsByItsExtents(long capacityMib, int obstacleCount) {
    setNodes(3, 9, 0, capacityMib);
    nodeReports.put(
        "p0-n0",
        new NodeReport("p0-n0", null, 0, false, false, false, false, false, 1, null, null, null));

    assertThat(listDrainObstacles(3)).hasSize(obstacleCount);
  }

  @Test
  void oneLargePeerHoldsOnlyOneCopyOfThePresentLayout() {
    setNodes(3, 4, 0, 1000);
    setNodes(4, 9, 0, 23);
    assertThat(listDrainObstacles(3)).singleElement().asString().contains("only 175 MiB");

    setNodes(4, 9, 0, 24);
    assertThat(listDrainObstacles(3)).isEmpty();
  }

  @Test
  void nodesOfOneMachineHoldOneCopyTogether() {
    setNodes(3, 5, 0, 1000);
    setNodes(5, 7, 0, 40);
    assertThat(listDrainObstacles(3)).isEmpty();

    cluster.setMachine("p0-n4", "p0-n3");
    assertThat(listDrainObstacles(3)).hasSize(1);
  }

  @Test
  void changeOfMachinesThatDoesNotFitIsRefused() {
    setNodes(0, 6, 15, 25);
    ClusterReport report = createReport();
    for (int index = 3; index < 6; index++) {
      StorageMember node = createNode(0, index, false);
      cluster.nodes.set(
          cluster.nodes.indexOf(node),
          new StorageMember(
              node.id(),
              node.name(),
              0,
              node.operator(),
              node.kind(),
              "p0-n" + (index - 3),
              node.host(),
              node.port(),
              false));
    }
    var next = new Membership(2, cluster.gateways, cluster.nodes);

    assertThat(new MembershipChange(report.membership(), next).listObstacles(report, 3))
        .as("obstacles to three machines")
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"179, 1", "181, 0", ", 0"})
  void drainToAPostgresqlMemberNeedsThreeTimesTheShares(Long capacityMib, int obstacleCount) {
    cluster.nodes.add(
        new StorageMember(
            99, "p0-pg", 0, "host", Membership.StorageKind.POSTGRESQL, "pg", "pg", 5432, false));
    var settings = new PostgresqlConnection("url", "user", "password", capacityMib, null);
    var check = new SpaceCheck(createReport());
    var nodes = new ArrayList<>(cluster.nodes);
    for (int index = 0; index < 3; index++) {
      nodes.set(nodes.indexOf(createNode(0, index, false)), createNode(0, index, true));
    }

    assertThat(check.listPostgresqlObstacles(cluster.getMembership(), _ -> settings)).isEmpty();
    assertThat(
            check.listPostgresqlObstacles(
                new Membership(2, cluster.gateways, nodes), _ -> settings))
        .hasSize(obstacleCount);
  }

  @Test
  void falseReportsOfAnotherProviderDoNotPreventADrain() {
    setNodes(3, 4, 0, 100);
    cluster.nodes.stream()
        .filter(node -> node.provider() == 1)
        .forEach(node -> setSpace(node, 1 << 30, 1 << 30));

    assertThat(listDrainObstacles(1)).isEmpty();
  }

  /** The shares take 60 MiB, half of them move, and each needs three times its bytes. */
  @ParameterizedTest
  @CsvSource({"269, 1", "271, 0"})
  void splitNeedsSpaceAtAPostgresqlMember(Long capacityMib, int obstacleCount) {
    assertThat(listPostgresqlSplitObstacles(capacityMib)).hasSize(obstacleCount);
  }

  private List<String> listPostgresqlSplitObstacles(Long capacityMib) {
    cluster.nodes.removeIf(node -> node.provider() == 0);
    cluster.nodes.add(
        new StorageMember(
            99, "p0-pg", 0, "host", Membership.StorageKind.POSTGRESQL, "pg", "pg", 5432, false));
    var settings = new PostgresqlConnection("url", "user", "password", capacityMib, null);
    return new SpaceCheck(createReport())
        .listSplitObstacles(ShardMap.createInitial(1).planSplit(2), _ -> settings);
  }

  @Test
  void splitNeedsSpaceForASecondCopyOfTheMovingRecords() {
    var check = new SpaceCheck(createReport());

    assertThat(check.listSplitObstacles(ShardMap.createInitial(1).planSplit(2), _ -> null))
        .isEmpty();
    assertThat(check.listSplitObstacles(ShardMap.createInitial(1).planSplit(4), _ -> null))
        .hasSize(Membership.PROVIDER_COUNT)
        .allMatch(obstacle -> obstacle.contains("would need 315 MiB"));
  }

  /** Half of 60 MiB moves, the child needs 100 MiB in any case, and 20% must stay free. */
  @ParameterizedTest
  @CsvSource({"187, 1", "188, 0"})
  void childMayNeedAtEachProviderWhatItsParentNeedsAtAny(long capacityMib, int count) {
    setShardReplica();
    setNodes(0, 3, 20, capacityMib);
    cluster.nodes.stream()
        .filter(node -> node.provider() > 0)
        .forEach(node -> setSpace(node, 60, 1000));

    assertThat(
            new SpaceCheck(createReport())
                .listSplitObstacles(ShardMap.createInitial(1).planSplit(2), _ -> null))
        .hasSize(count);
  }

  @Test
  void splitNeedsThePostgresqlMembersCapacity() {
    setShardReplica();
    cluster.nodes.forEach(node -> setSpace(node, 60, 1000));

    assertThat(listPostgresqlSplitObstacles(null))
        .containsExactly("the free space of p0-pg is unknown; set its capacity_mib first");
    assertThat(listPostgresqlSplitObstacles(1000L)).isEmpty();
  }

  /** Provider 1 has the closing shares. */
  private void setShardReplica() {
    List<Long> requiredBytes = List.of(20L << 20, 60L << 20, 20L << 20, 20L << 20);
    cluster.engine =
        new EngineStatus(0, 0, 0, 0, 0, 0, 0, false, false, 0, List.of(), requiredBytes);
    shardReports = cluster.createReport().shards();
  }

  /** Adds or updates the nodes of provider 0 from {@code startIndex} to before {@code endIndex}. */
  private void setNodes(int startIndex, int endIndex, long usedMib, long capacityMib) {
    for (int index = startIndex; index < endIndex; index++) {
      StorageMember node = createNode(0, index, false);
      if (!cluster.nodes.contains(node)) {
        cluster.nodes.add(node);
      }
      setSpace(node, usedMib, capacityMib);
    }
  }

  private void setSpace(StorageMember node, long usedMib, long capacityMib) {
    nodeReports.put(
        node.name(),
        new NodeReport(
            node.name(),
            Release.VERSION,
            node.provider(),
            true,
            true,
            false,
            false,
            false,
            Long.signum(usedMib),
            null,
            usedMib << 20,
            (capacityMib - usedMib) << 20));
  }

  private ClusterReport createReport() {
    return new ClusterReport(
        ClusterReport.Health.HEALTHY,
        true,
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        shardReports,
        List.of(),
        List.copyOf(nodeReports.values()),
        cluster.getMembership(),
        List.of(),
        List.of());
  }

  /** Returns the obstacles to draining the first {@code nodeCount} nodes of provider 0. */
  private List<String> listDrainObstacles(int nodeCount) {
    var nodes = new ArrayList<>(cluster.nodes);
    for (int index = 0; index < nodeCount; index++) {
      nodes.set(nodes.indexOf(createNode(0, index, false)), createNode(0, index, true));
    }
    return new MembershipChange(cluster.getMembership(), new Membership(2, cluster.gateways, nodes))
        .listObstacles(createReport(), 3);
  }
}
