package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import com.vadelma.vault.testing.ExpectedFailure;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Repairs, drains and reports beside nodes that reply, and cannot be relied on. */
class FaultyNodeTest {
  private static final Duration REPAIR_TIME = Duration.ofSeconds(30);

  /** Provider 0 has the nodes 1 to 7, of which each array uses six. */
  private final BackupFixture backup = new BackupFixture(BackupFixture.createSettings(86_400, 5));

  private final ShardFixture fixture = backup.fixture;

  private List<StoredArray> listClosingArrays() {
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    arrays.removeIf(array -> array.provider() != 0);
    return arrays;
  }

  /** Leaves the shard without requests, and returns the nodes of the closing arrays. */
  private List<Integer> loadShard() {
    fixture.storeRecords(0, 300, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    return listClosingArrays().getFirst().layout().nodeIds();
  }

  private MemoryNode getNode(int id) {
    return fixture.providers.getNode(id);
  }

  private void checkRecordsFromProviders() {
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(Duration.ofSeconds(2));
    fixture.checkAllRecords();
  }

  private void drainNode(int id) {
    List<StorageMember> members =
        fixture.membership.nodes().stream()
            .map(
                node ->
                    new StorageMember(
                        node.id(),
                        node.name(),
                        node.provider(),
                        node.operator(),
                        node.kind(),
                        node.machine(),
                        node.host(),
                        node.port(),
                        node.id() == id))
            .toList();
    fixture.membership = new Membership(fixture.membership.version() + 1, List.of(), members);
  }

  @Test
  void repairBesideAForgingNodeRestoresAuthenticRedundancy() {
    List<Integer> nodeIds = loadShard();
    getNode(nodeIds.get(0)).setForgedItems(_ -> true);
    getNode(nodeIds.get(1)).restart(false);
    fixture.scheduler.advanceTime(REPAIR_TIME);
    assertThat(backup.getLeaderStatus().repairBacklogExtents()).isZero();

    getNode(nodeIds.get(2)).restart(false);

    checkRecordsFromProviders();
  }

  @Test
  void spareTakesOverFromANodeThatReturnsEmptyAndRejectsPuts() {
    int nodeId = loadShard().getFirst();
    getNode(nodeId).restart(false);
    getNode(nodeId).setRejectedRequests(Request.Put.class::isInstance);

    fixture.scheduler.advanceTime(REPAIR_TIME);

    assertThat(listClosingArrays()).noneMatch(array -> array.layout().nodeIds().contains(nodeId));
    assertThat(backup.getLeaderStatus().repairBacklogExtents()).isZero();
  }

  @Test
  void logBatchThatANodeLacksIsRepairedAlthoughItsCountIsRight() {
    fixture.storeRecords(0, 1, 1);
    var log = fixture.shard.getDirectory().listWrittenLogs().getFirst().extent();
    MemoryNode node = getNode(log.layouts().get(log.closingProvider()).nodeIds().getLast());
    node.setRejectedRequests(
        request -> request instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG);
    fixture.storeRecords(1, 1, 2);
    node.setRejectedRequests(_ -> false);
    // This batch reaches all nodes, and never commits.
    fixture.commitsEntries = false;
    fixture.submit(createStore(2, new byte[1]));
    backup.advanceMillis(500);
    fixture.restartFromCheckpoint();
    fixture.commitsEntries = true;

    fixture.scheduler.advanceTime(REPAIR_TIME);

    assertThat(fixture.shard.getDirectory().listLogExtents()).doesNotContain(log);
    checkRecordsFromProviders();
  }

  @Test
  void unreadableSlotDelaysOnlyItsOwnArrayInADrainAndOnlyUntilItIsAbandoned() {
    int nodeId = loadShard().getFirst();
    StoredArray damaged = findLargestClosingArray();
    var forger = new SlotForger(fixture);
    IntStream.range(0, damaged.slotCount())
        .forEach(rank -> forger.forgeSlot(SlotId.forArray(damaged, rank)));
    drainNode(nodeId);

    fixture.scheduler.advanceTime(REPAIR_TIME);
    assertThat(getNode(nodeId).listExtents()).hasSize(1);
    assertThat(fixture.getStatus().quarantinedPages()).isPositive();
    var slotCount = fixture.shard.abandonMissingSlots();
    fixture.scheduler.advanceTime(Duration.ofSeconds(2));

    assertThat(slotCount).isCompleted();
    assertThat(getNode(nodeId).listExtents()).isEmpty();
    assertThat(fixture.getStatus().quarantinedPages()).isPositive();
    fixture.restartFromCheckpoint();
    assertThat(fixture.executeAll(IntStream.range(0, 300).mapToObj(id -> createFetch(id)).toList()))
        .contains(new Outcome.Refused(RefusalCause.PAGE_UNREADABLE))
        .noneMatch(Outcome.NotFound.class::isInstance);
  }

  @Test
  @ExpectedFailure(issue = "A10", message = "extents of the drained node")
  void drainEndsWithoutAnOperatorDespiteAnUnreadableSlot() {
    int nodeId = loadShard().getFirst();
    new SlotForger(fixture).forgeSlot(SlotId.forArray(findLargestClosingArray(), 0));
    drainNode(nodeId);

    fixture.scheduler.advanceTime(REPAIR_TIME);

    assertThat(getNode(nodeId).listExtents()).as("extents of the drained node").isEmpty();
  }

  private StoredArray findLargestClosingArray() {
    return Collections.max(listClosingArrays(), Comparator.comparingInt(StoredArray::slotCount));
  }

  @ParameterizedTest(name = "used: {0}, spare: {1}")
  @CsvSource({"9223372036854775807, 1000000000000", "1000, -9223372036854775808"})
  void falseSizesOfOneNodeRefuseNoStore(long usedBytes, long spareBytes) {
    var state = new Response.NodeState(1, false, usedBytes, spareBytes);
    getNode(loadShard().getFirst())
        .setResponseFilter(
            (_, response) ->
                switch (response) {
                  case Response.Done _ -> new Response.Done(state);
                  case Response.Extents listing -> new Response.Extents(state, listing.extents());
                  default -> response;
                });
    backup.advanceMillis(5000);

    fixture.storeRecords(300, 1, 2);
  }

  enum Fault {
    NONE,
    ONE_SILENT_NODE,
    SILENT_PROVIDER,
    REJECTED_PUTS,
    LOW_SPACE,
    NO_COMMITS
  }

  @ParameterizedTest
  @EnumSource
  void statusReportsAFaultExactlyIfAStoreIsRefused(Fault fault) {
    fixture.storeRecords(0, 1, 1);
    List<MemoryNode> nodes = backup.listNodes(2);
    switch (fault) {
      case NONE -> {}
      case ONE_SILENT_NODE -> nodes.getFirst().setLink(Link.SILENT);
      case SILENT_PROVIDER -> nodes.forEach(node -> node.setLink(Link.SILENT));
      case REJECTED_PUTS ->
          nodes.forEach(node -> node.setRejectedRequests(Request.Put.class::isInstance));
      case LOW_SPACE -> nodes.forEach(node -> node.setLowOnSpace(true));
      case NO_COMMITS -> fixture.commitsEntries = false;
    }
    backup.fetchFor(8000);

    var status = backup.getLeaderStatus();
    Outcome outcome = fixture.execute(createStore(1, new byte[1]));

    RefusalCause reportedCause =
        status.refusalCause() == null && !status.writeFaults().providers().isEmpty()
            ? RefusalCause.PROVIDER_UNAVAILABLE
            : status.refusalCause();
    assertThat(outcome instanceof Outcome.Refused(RefusalCause cause) ? cause : null)
        .isEqualTo(reportedCause);
    assertThat(reportedCause == null).isEqualTo(fault.compareTo(Fault.ONE_SILENT_NODE) <= 0);
  }

  @Test
  void deleteJustBeforeARotationIsRecoveredAfterTheOldKeyIsRetired() {
    fixture.storeRecords(0, 10, 1);
    fixture.execute(BackupFixture.createDelete(0));
    fixture.expectedBodies.remove(0);
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    for (int ticks = 0; fixture.getStatus().oldestKeyGeneration() == 1; ticks++) {
      assertThat(ticks).isLessThan(3000);
      backup.advanceMillis(10);
    }
    fixture.keyring = fixture.keyring.retireGenerationsBefore(2);

    backup.startRecoveredShard();

    fixture.checkAllRecords();
    assertThat(fixture.execute(createFetch(0))).isInstanceOf(Outcome.NotFound.class);
  }
}
