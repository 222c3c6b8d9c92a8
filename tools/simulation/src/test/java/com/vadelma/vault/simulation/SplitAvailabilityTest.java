package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitAvailabilityTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** Enough for several slices of the directory, and more than a scan copies at once. */
  private static final int RECORD_COUNT = 2000;

  private static final int LARGE_RECORD_BYTES = 20_000;

  private final SimulatedCluster root =
      new SimulatedCluster(1, _ -> createScenario(Scenario.Kind.NO_FAULTS));
  private final HistoryRecorder recorder = new HistoryRecorder(1, root.events::getNowNanos);
  private boolean isChildReachable = true;
  private long delayNanosPerByte;
  private final SplitCluster cluster =
      new SplitCluster(
          root,
          transport ->
              (child, request) ->
                  isChildReachable
                      ? delayRequest(request)
                          .thenCompose(_ -> transport.sendRequest(child, request))
                      : new CompletableFuture<>());
  private final SimulatedClients clients =
      new SimulatedClients(root, recorder, "r", cluster::listOwners);

  private static Scenario createScenario(Scenario.Kind kind) {
    var settings =
        new ShardSettings(
            512, 3, 6000, 86_400, 60, 64, 16, 0, 1, ShardSettings.DEFAULT_PAD_POOL_FRACTION);
    return new Scenario(
        kind,
        settings,
        3,
        3,
        RECORD_COUNT,
        12,
        8,
        TimeUnit.MILLISECONDS.toNanos(3),
        TimeUnit.MILLISECONDS.toNanos(20));
  }

  @Test
  void childOutageDuringTheCopyRefusesNoRequestAndTheSplitResumes() {
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    long startNanos = recorder.getElapsedNanos();
    clients.startClients();
    cluster.startSplit();
    Directory child = cluster.shards.get(1).getCommittedDirectory();
    assertThat(root.events.runUntil(TIMEOUT_NANOS, () -> child.getRecordCount() > 200)).isTrue();

    isChildReachable = false;
    root.events.runFor(TimeUnit.SECONDS.toNanos(8));
    assertThat(recorder.getHistory().calls())
        .filteredOn(call -> call.endNanos() > startNanos)
        .allMatch(call -> call.hasDefiniteAnswer());
    assertThat(cluster.countCommittedSteps()).isZero();

    isChildReachable = true;
    assertThat(root.events.runUntil(TIMEOUT_NANOS, cluster::isSplitFinished)).isTrue();
    clients.stopClients();
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
    cluster.checkRecordPlacement();
  }

  private CompletableFuture<Void> delayRequest(byte[] request) {
    if (delayNanosPerByte == 0) {
      return CompletableFuture.completedFuture(null);
    }
    var delay = new CompletableFuture<Void>();
    root.events.schedule(delayNanosPerByte * request.length, () -> delay.complete(null));
    return delay;
  }

  /** Each copy of the record takes {@code copyMillis}, and a client replaces it twice a second. */
  @ParameterizedTest
  @ValueSource(ints = {1500, 7000})
  void splitFinishesWhileAClientKeepsStoringALargeRecord(int copyMillis) {
    delayNanosPerByte = TimeUnit.MILLISECONDS.toNanos(copyMillis) / LARGE_RECORD_BYTES;
    root.events.runFor(TimeUnit.SECONDS.toNanos(1));
    cluster.startSplit();
    var locator = new RecordLocator(root.getKeyring());
    byte[] id =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> ("large" + index).getBytes(StandardCharsets.UTF_8))
            .filter(
                each ->
                    cluster
                        .listOwners(locator.computeTag(each))
                        .getLast()
                        .equals(cluster.shards.get(2)))
            .findFirst()
            .orElseThrow();
    var store =
        new Operation.Store(
            locator.computeTag(id), Precondition.NONE, null, id, new byte[LARGE_RECORD_BYTES]);

    for (int count = 0; count < 120 && !cluster.isSplitFinished(); count++) {
      root.drawLeader().submitOperation(store, _ -> {});
      root.events.runFor(TimeUnit.MILLISECONDS.toNanos(500));
    }

    assertThat(cluster.isSplitFinished()).isTrue();
    assertThat(cluster.shards.get(2).getCommittedDirectory().getRecordCount()).isOne();
  }

  @Test
  void splitFinishesOnDisksThatAreMoreThanHalfFull() {
    splitOntoSharedDisks();
  }

  @Test
  void childAcceptsStoresOnDisksThatAreMoreThanHalfFull() {
    splitOntoSharedDisks();

    CompletableFuture<ShardStatus> status =
        cluster.shards.get(2).drawLeader().getReplica().getStatus();
    assertThat(root.events.runUntil(TIMEOUT_NANOS, status::isDone)).isTrue();
    assertThat(status.join().leader().refusalCause())
        .as("the child's refusal")
        .isNotEqualTo(Outcome.RefusalCause.DISK_FULL);
  }

  /** Other shards take 18 of the 32 MiB of a child's nodes, and the rest suffices for its copy. */
  private void splitOntoSharedDisks() {
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    cluster.startSplit();
    for (SimulatedStorageNode node : cluster.shards.get(2).getProviderNodes(0)) {
      DiskSpaceTest.setCapacity(node, 32 << 20);
      DiskSpaceTest.addSharesOfOtherShards(node, 18);
    }

    assertThat(root.events.runUntil(TimeUnit.SECONDS.toNanos(60), cluster::isSplitFinished))
        .isTrue();
    cluster.checkRecordPlacement();
  }

  @Test
  void splitFinishesDespiteQuarantinedPages() {
    var parent = new SimulatedCluster(1, _ -> createScenario(Scenario.Kind.PROVIDER_DATA_LOSS));
    var shards = new SplitCluster(parent, transport -> transport);
    var loader =
        new SimulatedClients(parent, new HistoryRecorder(1, parent.events::getNowNanos), "r");
    assertThat(loader.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    parent
        .getProviderNodes(0)
        .forEach(node -> node.loseData(() -> RepairFixture.replaceDisk(node)));
    shards.startSplit();

    parent.events.runUntil(TimeUnit.SECONDS.toNanos(20), shards::isSplitFinished);

    assertThat(parent.getCommittedDirectory().getPages().getQuarantinedPageCount()).isPositive();
    assertThat(shards.isSplitFinished()).as("the split is finished").isTrue();
  }

  /** Shard 3 gets its records through shard 1, which has only placeholders when it splits. */
  @Test
  void unreadableRecordsReachTheChildrenOnceTheirPagesReturn() {
    var root = new SimulatedCluster(1, _ -> createScenario(Scenario.Kind.SURVIVABLE_FAULTS));
    var cluster = new SplitCluster(root, transport -> transport);
    var recorder = new HistoryRecorder(1, root.events::getNowNanos);
    var clients = new SimulatedClients(root, recorder, "r", cluster::listOwners);
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    root.getProviderNodes(0).forEach(node -> node.setForgingShares(true));
    restartGateways(root);
    cluster.startSplit();
    assertThat(root.events.runUntil(TIMEOUT_NANOS, cluster::isSplitFinished)).isTrue();
    SimulatedCluster grandchild = cluster.shards.get(3);
    RecordTable records = grandchild.getCommittedDirectory().getRecords();
    List<RecordTag> placeholders =
        IntStream.range(0, RecordTable.PARTITION_COUNT)
            .mapToObj(records::listTags)
            .flatMap(List::stream)
            .filter(tag -> records.findRecord(tag).isPlaceholder())
            .toList();
    assertThat(placeholders).isNotEmpty();
    assertThat(fetchUnreadablePageCount(grandchild)).isEqualTo(placeholders.size());
    var outcome = new CompletableFuture<Outcome>();
    grandchild
        .drawLeader()
        .submitOperation(
            new Operation.Fetch(placeholders.getFirst(), Precondition.NONE, false),
            outcome::complete);
    assertThat(root.events.runUntil(TIMEOUT_NANOS, outcome::isDone)).isTrue();
    assertThat(outcome.join()).isEqualTo(new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE));

    cluster.shards.forEach(SplitAvailabilityTest::restartGateways);
    clients.startClients();
    root.events.runFor(TimeUnit.SECONDS.toNanos(2));
    root.getProviderNodes(0).forEach(node -> node.setForgingShares(false));
    root.events.runFor(TimeUnit.SECONDS.toNanos(3));
    clients.stopClients();
    root.events.runFor(TimeUnit.SECONDS.toNanos(30));

    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
    cluster.checkRecordPlacement();
    assertThat(fetchUnreadablePageCount(grandchild)).isZero();
  }

  /**
   * A client may delete the record at the child, and the sweep may then move the parent's copy to a
   * new extent. So the release of the parent's old extents is no evidence of an erasure.
   */
  @Test
  void parentReportsNoExtentRangeWhileItHoldsCopiesOfMovedRecords() {
    var root = new SimulatedCluster(1, _ -> createScenario(Scenario.Kind.SURVIVABLE_FAULTS));
    var cluster = new SplitCluster(root, transport -> transport);
    var loader = new SimulatedClients(root, new HistoryRecorder(1, root.events::getNowNanos), "r");
    assertThat(loader.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(fetchStatus(root).extentRange()).isNotNull();
    root.getProviderNodes(0).forEach(node -> node.setForgingShares(true));
    restartGateways(root);
    cluster.startSplit();
    assertThat(root.events.runUntil(TIMEOUT_NANOS, cluster::isSplitFinished)).isTrue();

    for (int count = 0; count < 30; count++) {
      assertThat(fetchStatus(root).extentRange()).as("the range with retained copies").isNull();
      root.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    }

    root.getProviderNodes(0).forEach(node -> node.setForgingShares(false));
    root.events.runFor(TimeUnit.SECONDS.toNanos(30));
    cluster.checkRecordPlacement();
    assertThat(cluster.shards).allMatch(shard -> fetchStatus(shard).extentRange() != null);
    restartGateways(root);
    root.events.runFor(TimeUnit.SECONDS.toNanos(5));
    assertThat(fetchStatus(root).extentRange()).as("the range of the next leader").isNotNull();
  }

  private static int fetchUnreadablePageCount(SimulatedCluster shard) {
    return fetchStatus(shard).quarantinedPages();
  }

  private static ShardStatus fetchStatus(SimulatedCluster shard) {
    var status = shard.drawLeader().getReplica().getStatus();
    assertThat(shard.events.runUntil(TIMEOUT_NANOS, status::isDone)).isTrue();
    return status.join();
  }

  private static void restartGateways(SimulatedCluster shard) {
    shard.gateways.forEach(SimulatedGateway::crash);
    shard.gateways.forEach(SimulatedGateway::start);
  }

  @Test
  void exportListsEachRecordOnceAtEveryStep() {
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    List<RecordTag> expected = listAllTags().orElseThrow();
    assertThat(expected).hasSize(RECORD_COUNT);
    var listedSteps = new HashSet<Integer>();
    cluster.startSplit();
    long endNanos = root.events.getNowNanos() + TIMEOUT_NANOS;
    while (!cluster.isSplitFinished() && root.events.getNowNanos() < endNanos) {
      int step = cluster.countCommittedSteps();
      listAllTags()
          .ifPresent(
              tags -> {
                assertThat(tags).hasSize(RECORD_COUNT);
                assertThat(Set.copyOf(tags)).isEqualTo(Set.copyOf(expected));
                listedSteps.add(step);
              });
    }

    assertThat(cluster.isSplitFinished()).isTrue();
    assertThat(listedSteps).as("the first copy, and its drop").contains(0, 3);
  }

  /** Returns empty if a shard refuses, as a child does between the freeze and its activation. */
  private Optional<List<RecordTag>> listAllTags() {
    var tags = new ArrayList<RecordTag>();
    CompletableFuture<Void> listing =
        CompletableFuture.allOf(
            IntStream.range(0, Shard.PARTITION_COUNT)
                .mapToObj(partition -> listSubtree(0, partition, tags))
                .toArray(CompletableFuture<?>[]::new));
    assertThat(root.events.runUntil(TIMEOUT_NANOS, listing::isDone)).isTrue();
    return listing.isCompletedExceptionally() ? Optional.empty() : Optional.of(tags);
  }

  private CompletableFuture<Void> listSubtree(int shard, int partition, List<RecordTag> tags) {
    return cluster
        .shards
        .get(shard)
        .drawLeader()
        .listTags(partition)
        .thenCompose(
            listing -> {
              tags.addAll(listing.tags());
              return CompletableFuture.allOf(
                  listing.children().stream()
                      .map(child -> listSubtree(child, partition, tags))
                      .toArray(CompletableFuture<?>[]::new));
            });
  }
}
