package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs, drains, new layouts and full providers, in virtual time. */
class RepairTest {
  private static final Duration REPLACEMENT_DELAY =
      Duration.ofSeconds(ShardSettings.DEFAULT.nodeReplacementSeconds());
  private static final Duration REPAIR_TIME = Duration.ofSeconds(20);

  private ShardFixture fixture;
  private int repairCount;

  /** Leaves the shard without requests. Its closing provider is 0. */
  private void loadShard(int nodesPerProvider) {
    loadShard(nodesPerProvider, PadFormat.SEED);
  }

  private void loadShard(int nodesPerProvider, PadFormat padFormat) {
    var settings = ShardSettings.DEFAULT.withPads(padFormat);
    fixture = new ShardFixture(settings, nodesPerProvider, 1);
    fixture.proposalListener =
        command -> repairCount += command instanceof Command.StartRepair ? 1 : 0;
    fixture.storeRecords(0, 1500, 1);
    advanceTime(Duration.ofSeconds(12));
  }

  private void advanceTime(Duration duration) {
    fixture.scheduler.advanceTime(duration);
  }

  private StorageMember getMember(int provider, int index) {
    return fixture.membership.nodes().stream()
        .filter(node -> node.provider() == provider)
        .toList()
        .get(index);
  }

  private MemoryNode getNode(int provider, int index) {
    return fixture.providers.getNode(getMember(provider, index).id());
  }

  private int countDegradedExtents() {
    return fixture.getStatus().leader().repairBacklogExtents();
  }

  private int countExtents(StorageMember member) {
    return fixture.getStatus().leader().nodes().stream()
        .filter(node -> node.name().equals(member.name()))
        .mapToInt(NodeStatus::extentCount)
        .sum();
  }

  private List<StoredArray> listArrays(int provider) {
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    arrays.removeIf(array -> array.provider() != provider);
    return arrays;
  }

  private void setMembers(List<StorageMember> members) {
    fixture.membership = new Membership(fixture.membership.version() + 1, List.of(), members);
  }

  private void checkRecordsFromProviders() {
    fixture.restartFromCheckpoint();
    advanceTime(Duration.ofSeconds(2));
    fixture.checkAllRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void sparesReplaceThreeNodesThatAreLostInTurn(int provider) {
    loadShard(9);
    List<StoredArray> otherArrays = listArrays(2);
    for (int index = 0; index < 3; index++) {
      getNode(provider, index).setLink(Link.REFUSING);
      advanceTime(REPLACEMENT_DELAY.minusSeconds(1));
      assertThat(repairCount).isEqualTo(index);
      assertThat(countDegradedExtents()).isPositive();
      advanceTime(REPAIR_TIME);
      assertThat(countDegradedExtents()).isZero();
    }
    assertThat(repairCount).isEqualTo(3);
    assertThat(listArrays(2)).as("arrays that lacked nothing").isNotEmpty().isSubsetOf(otherArrays);
    checkRecordsFromProviders();
  }

  @Test
  void withoutASpareTheRepairWaitsUntilTheNodeReturnsEmpty() {
    loadShard(6);
    getNode(1, 0).setLink(Link.REFUSING);
    advanceTime(REPLACEMENT_DELAY.multipliedBy(3));
    assertThat(repairCount).isZero();
    assertThat(countDegradedExtents()).isPositive();

    getNode(1, 0).restart(false);
    getNode(1, 0).setLink(Link.UP);
    advanceTime(REPAIR_TIME);
    assertThat(countDegradedExtents()).isZero();
    for (int index : new int[] {1, 2}) {
      getNode(1, index).restart(false);
    }
    checkRecordsFromProviders();
  }

  @Test
  void shardInUseRepairsAWipedNodeLongBeforeTheReplacementDelay() {
    loadShard(6);
    fixture.storeRecords(1500, 20_000, 2);

    getNode(1, 0).restart(false);
    for (int second = 0; second < 15; second++) {
      fixture.execute(ShardFixture.createFetch(0));
      advanceTime(Duration.ofSeconds(1));
    }

    assertThat(countDegradedExtents()).isZero();
  }

  @Test
  void repairContinuesUnderTheNextLeader() {
    loadShard(6);
    getNode(0, 0).restart(false);
    fixture.runUntil(() -> fixture.shard.getDirectory().isRefreshing());
    advanceTime(Duration.ofMillis(600));
    assertThat(fixture.shard.getDirectory().isRefreshing()).isTrue();
    fixture.restartFromCheckpoint();
    advanceTime(REPAIR_TIME);
    assertThat(countDegradedExtents()).isZero();
    assertThat(repairCount).isEqualTo(1);
    checkRecordsFromProviders();
  }

  private void wipeNodeRepeatedly(MemoryNode node, int seconds) {
    for (int second = 0; second < seconds; second += 5) {
      node.restart(false);
      advanceTime(Duration.ofSeconds(5));
    }
  }

  @Test
  void nodeThatKeepsLosingItsPiecesIsReplacedByASpare() {
    loadShard(7);
    wipeNodeRepeatedly(getNode(1, 0), 120);
    assertThat(repairCount).isBetween(2, 6);
    assertThat(countExtents(getMember(1, 0))).isZero();
    assertThat(countDegradedExtents()).isZero();
  }

  @Test
  void idleShardRepairsOneNodeThreeTimesInAMinuteAndAgainAfterARequest() {
    loadShard(6);
    wipeNodeRepeatedly(getNode(1, 0), 60);
    assertThat(repairCount).isEqualTo(3);

    fixture.submit(ShardFixture.createFetch(0));
    advanceTime(Duration.ofSeconds(8));

    assertThat(repairCount).isEqualTo(4);
  }

  @Test
  void withoutASpareItsRepairsBackOff() {
    loadShard(6);
    wipeNodeRepeatedly(getNode(1, 0), 600);
    assertThat(repairCount).isBetween(5, 12);
    assertThat(countDegradedExtents()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedNodesHoldNothing(boolean isUnderLoad) {
    loadShard(7);
    List<StorageMember> drained = List.of(getMember(0, 0), getMember(3, 4));
    assertThat(drained).allMatch(member -> countExtents(member) > 0);
    setMembers(
        fixture.membership.nodes().stream()
            .map(node -> drained.contains(node) ? markDraining(node) : node)
            .toList());
    for (int batch = 0; isUnderLoad && batch < 300; batch++) {
      fixture.storeRecords(4 * batch, 4, batch);
    }
    advanceTime(REPAIR_TIME);

    for (StorageMember member : drained) {
      assertThat(countExtents(member)).isZero();
      assertThat(fixture.providers.getNode(member.id()).listItems()).isEmpty();
    }
    setMembers(fixture.membership.nodes().stream().filter(node -> !node.draining()).toList());
    checkRecordsFromProviders();
  }

  private static StorageMember markDraining(StorageMember node) {
    return new StorageMember(
        node.id(),
        node.name(),
        node.provider(),
        node.operator(),
        node.kind(),
        node.machine(),
        node.host(),
        node.port(),
        true);
  }

  @Test
  void addedMachinesTurnCopiesIntoStripes() {
    loadShard(3);
    var members = new ArrayList<>(fixture.membership.nodes());
    for (int id = 13; id <= 15; id++) {
      StorageMember peer = getMember(0, 0);
      String name = "added-" + id;
      members.add(new StorageMember(id, name, 0, peer.operator(), peer.kind(), name, "", 0, false));
    }
    setMembers(members);
    advanceTime(REPAIR_TIME);
    assertThat(listArrays(0)).allMatch(array -> array.layout().width() == 4);
    assertThat(listArrays(1)).allMatch(array -> array.layout().width() == 1);
    assertThat(repairCount).isEqualTo(1);
    checkRecordsFromProviders();
  }

  @ParameterizedTest
  @CsvSource({"SEED, 0", "FULL, 1"})
  void fullProviderRefusesOnlyGrowthAndKeepsRoomForARefresh(PadFormat padFormat, int provider) {
    loadShard(6, padFormat);
    long capacityBytes = 48 << 20;
    for (int index = 0; index < 6; index++) {
      getNode(provider, index).setCapacityBytes(capacityBytes);
    }
    int nextId = 1500;
    while (storeUnlessFull(nextId, 100_000)) {
      assertThat(++nextId).isLessThan(3000);
    }
    assertThat(nextId).isGreaterThan(1510);
    assertThat(fixture.getStatus().leader().refusalCause()).isEqualTo(RefusalCause.DISK_FULL);

    long maxUsedBytes = 0;
    for (int repeat = 0; repeat < 4 * (nextId - 1500); repeat++) {
      assertThat(storeUnlessFull(1500 + repeat % (nextId - 1500), 100_000)).isTrue();
      maxUsedBytes = Math.max(maxUsedBytes, getNode(provider, 0).getUsedBytes());
    }
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    while (fixture.getStatus().oldestKeyGeneration() == 1) {
      assertThat(fixture.scheduler.nanoTime()).isLessThan(Duration.ofMinutes(5).toNanos());
      advanceTime(Duration.ofMillis(20));
      maxUsedBytes = Math.max(maxUsedBytes, getNode(provider, 0).getUsedBytes());
    }
    assertThat(maxUsedBytes).isBetween(capacityBytes / 2, capacityBytes);
    for (int id = 1500; id < 1500 + (nextId - 1500) / 5; id++) {
      fixture.execute(new Operation.Delete(ShardFixture.computeTag(id), Precondition.NONE, null));
      fixture.expectedBodies.remove(id);
    }
    assertThat(storeUnlessFull(nextId, 100_000)).isTrue();
    checkRecordsFromProviders();
  }

  @Test
  void deletedRecordsMakeNoRoomOnceTheCapacityHasFallen() {
    loadShard(6, PadFormat.FULL);
    int endId = 2500;
    for (int id = 1500; id < endId; id++) {
      assertThat(storeUnlessFull(id, 100_000)).isTrue();
    }
    for (int id = 1500; id < endId; id++) {
      fixture.execute(new Operation.Delete(ShardFixture.computeTag(id), Precondition.NONE, null));
      fixture.expectedBodies.remove(id);
    }
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    advanceTime(Duration.ofMinutes(1));
    long capacityBytes = 48 << 20;
    for (int index = 0; index < 6; index++) {
      assertThat(getNode(1, index).getUsedBytes()).isLessThan(capacityBytes * 3 / 5);
      getNode(1, index).setCapacityBytes(capacityBytes);
    }
    advanceTime(Duration.ofSeconds(3));

    int nextId = 1500;
    while (storeUnlessFull(nextId, 100_000)) {
      assertThat(++nextId).isLessThan(endId);
    }

    assertThat(nextId).isGreaterThan(1510);
    for (int repeat = 0; repeat < 2 * (nextId - 1500); repeat++) {
      assertThat(storeUnlessFull(1500 + repeat % (nextId - 1500), 100_000)).isTrue();
      assertThat(getNode(1, 0).getUsedBytes()).isLessThan(capacityBytes);
    }
    checkRecordsFromProviders();
  }

  private boolean storeUnlessFull(int id, int bodyBytes) {
    byte[] body = ShardFixture.generateBody(fixture.scheduler.nanoTime(), bodyBytes);
    Outcome outcome = fixture.execute(ShardFixture.createStore(id, body));
    if (outcome instanceof Outcome.Stored) {
      fixture.expectedBodies.put(id, body);
      return true;
    }
    assertThat(outcome).isEqualTo(new Outcome.Refused(RefusalCause.DISK_FULL));
    return false;
  }
}
