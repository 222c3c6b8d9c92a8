package com.vadelma.vault.storage;

import static com.vadelma.vault.storage.StorageFixture.listAllSlots;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static StorageMember copyMember(
      StorageMember member, String operator, StorageKind kind, String machine, boolean draining) {
    return new StorageMember(
        member.id(), member.name(), member.provider(), operator, kind, machine, "", 0, draining);
  }

  /** Returns a fixture in which {@code machines} gives the machine of each node id. */
  private static StorageFixture createFixture(int nodeCount, IntUnaryOperator machines) {
    var fixture = new StorageFixture(nodeCount);
    fixture.changeMembers(
        m -> copyMember(m, m.operator(), m.kind(), "m" + machines.applyAsInt(m.id()), false));
    fixture.advanceMillis(100);
    return fixture;
  }

  @ParameterizedTest(name = "{0} nodes on {1} machines")
  @CsvSource({"3, 1, 1", "3, 3, 1", "8, 4, 1", "10, 5, 2", "12, 6, 4", "48, 48, 4"})
  void widthFollowsTheMachinesAndColumnsAvoidSharingOne(int nodes, int machines, int width) {
    IntUnaryOperator getMachine = id -> (id - 1) % nodes * machines / nodes;
    var fixture = createFixture(nodes, getMachine);
    fixture.providers.getNode(1).setLink(Link.REFUSING);
    fixture.advanceMillis(6000);

    Layout layout = fixture.storage.selectStripeLayout(0);
    assertThat(layout.width()).isEqualTo(width);
    assertThat(layout.nodeIds()).hasSize(width + 2).doesNotHaveDuplicates();
    assertThat(layout.nodeIds().stream().map(getMachine::applyAsInt).distinct())
        .hasSize(Math.min(machines, width + 2));
    assertThat(fixture.storage.selectCopyLayout(0).nodeIds()).hasSize(3);
  }

  @Test
  void spareOnAUsedMachineDoesNotRestoreTheQuorum() {
    var fixture = createFixture(8, id -> Math.min(6, id));
    fixture.providers.getNode(1).setLink(Link.REFUSING);
    fixture.providers.getNode(2).setLink(Link.REFUSING);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.selectStripeLayout(0)).isNull();
    assertThat(fixture.storage.isWritable()).isFalse();
    assertThat(fixture.storage.getUnwritableProviders()).containsExactly(0);
  }

  @Test
  void layoutStaysWithinOneOperatorAndMovesToOneWithAQuorum() {
    var fixture = new StorageFixture(6);
    fixture.changeMembers(m -> copyMember(m, "o" + m.id() % 2, m.kind(), m.machine(), false));
    fixture.advanceMillis(100);
    assertThat(fixture.storage.selectStripeLayout(0).nodeIds()).containsExactly(1, 3, 5);

    fixture.providers.getNode(1).setLink(Link.REFUSING);
    fixture.providers.getNode(3).setLink(Link.REFUSING);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.selectStripeLayout(0).nodeIds()).containsExactly(2, 4, 6);
  }

  @Test
  void postgresqlServerHoldsOneWholeCopy() {
    var fixture = new StorageFixture(1);
    assertThat(fixture.storage.selectStripeLayout(0)).isNull();
    fixture.changeMembers(m -> copyMember(m, "o", StorageKind.POSTGRESQL, m.machine(), false));
    fixture.advanceMillis(100);

    StoredArray array = fixture.addArray(0, 64);
    assertThat(array.layout()).isEqualTo(new Layout(1, List.of(1), 0));
    fixture.measureRound(listAllSlots(array));
    assertThat(fixture.storage.hasCheckedProviders()).isTrue();
  }

  @Test
  void shardsSpreadTheirColumnsOverAllNodes() {
    var fixture = new StorageFixture(48);
    fixture.shardCount = 16;
    Map<Integer, Integer> columnCountsByNodeId = new HashMap<>();
    for (fixture.shard = 0; fixture.shard < 16; fixture.shard++) {
      fixture.restartLeader();
      fixture.advanceMillis(10);
      fixture
          .storage
          .selectStripeLayout(0)
          .nodeIds()
          .forEach(id -> columnCountsByNodeId.merge(id, 1, Integer::sum));
    }
    assertThat(columnCountsByNodeId.values()).hasSize(48).containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "full", "unlisted"})
  void unhealthyNodeIsReplacedInItsColumnUntilItRecovers(String fault) {
    var fixture = new StorageFixture(7);
    MemoryNode node = fixture.providers.getNode(2);
    node.restart(true);
    node.setLink(fault.equals("down") ? Link.REFUSING : Link.UP);
    node.setLowOnSpace(fault.equals("full"));
    node.setRejectedRequests(r -> fault.equals("unlisted") && r instanceof Request.ListExtents);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.selectStripeLayout(0).nodeIds()).containsExactly(1, 7, 3, 4, 5, 6);

    node.setLink(Link.UP);
    node.setLowOnSpace(false);
    node.setRejectedRequests(_ -> false);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.selectStripeLayout(0).nodeIds()).containsExactly(1, 2, 3, 4, 5, 6);
  }

  @Test
  void deadDataNodeWithoutASpareMovesToParity() {
    var fixture = new StorageFixture(6);
    fixture.providers.getNode(2).setLink(Link.REFUSING);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.selectStripeLayout(0).nodeIds()).containsExactly(1, 5, 3, 4, 2, 6);
  }

  @Test
  void copyLayoutAvoidsANodeThatStallsALogBatch() {
    var fixture = new StorageFixture(7);
    LogExtent extent = fixture.openLog(0);
    int pausedId = extent.layouts().getFirst().nodeIds().getFirst();
    fixture.providers.getNode(pausedId).pauseUntil(fixture.scheduler.nanoTime() + 200_000_000);
    fixture.writeLogBatch(extent, 0, 8);
    fixture.advanceMillis(30);
    assertThat(fixture.storage.selectCopyLayout(0).nodeIds()).doesNotContain(pausedId);
  }

  @Test
  void spaceIsLowOnceNoQuorumHasAny() {
    var fixture = new StorageFixture(6);
    fixture.providers.getNode(1).setLowOnSpace(true);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.isSpaceLow()).isFalse();

    fixture.providers.getNode(2).setLowOnSpace(true);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.isSpaceLow()).isTrue();
    assertThat(fixture.storage.isWritable()).as("jobs may use the reserve").isTrue();
  }

  @Test
  void drainedNodeCountsForTheBarrierOnlyWhileItHoldsAnExtent() {
    var fixture = new StorageFixture(6);
    fixture.changeMembers(
        m -> copyMember(m, m.operator(), m.kind(), m.machine(), m.id() > 3 && m.id() <= 6));
    fixture.advanceMillis(100);
    StoredArray array = fixture.addArray(0, 64);
    fixture.changeMembers(m -> copyMember(m, m.operator(), m.kind(), m.machine(), m.id() <= 3));
    IntStream.of(4, 5, 6).forEach(id -> fixture.providers.getNode(id).setLink(Link.REFUSING));
    fixture.advanceMillis(3000);
    fixture.ticket = 1;
    fixture.storage.probeProviders();
    fixture.advanceMillis(1);
    assertThat(fixture.repliedTickets).containsOnly(1);
    assertThat(fixture.storage.listNodes().getFirst().extentCount()).isEqualTo(1);

    fixture.releaseArray(array);
    fixture.advanceMillis(1100);
    fixture.ticket = 2;
    fixture.storage.probeProviders();
    fixture.advanceMillis(5000);
    assertThat(fixture.repliedTickets).containsExactly(1, 2, 2, 2);
    assertThat(fixture.storage.getUnreachableProviders()).containsExactly(0);
    assertThat(fixture.storage.listNodes().getFirst().extentCount()).isZero();
  }
}
