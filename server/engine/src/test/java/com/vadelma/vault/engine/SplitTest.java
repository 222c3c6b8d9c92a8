package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.SplitFixture.HALVES;
import static com.vadelma.vault.engine.SplitFixture.TWO_GENERATIONS;
import static com.vadelma.vault.engine.SplitFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.engine.split.SplitReply;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.storage.memory.MemoryNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest {
  /** Enough for several slices of the directory. */
  private static final int RECORD_COUNT = 1500;

  private SplitFixture fixture;

  private void loadParent(List<SplitFixture.Edge> edges, int recordCount) {
    fixture = new SplitFixture(edges);
    fixture.storeRecords(recordCount, id -> id * 7 % 4000);
  }

  private void runSplit() {
    fixture.startSplit();
    fixture.runUntil(fixture::isSplitFinished);
  }

  @Test
  void recordsKeepTheirVersionsMediaTypesAndFirstResults() {
    loadParent(TWO_GENERATIONS, RECORD_COUNT);
    // Record 4 moves twice, and is staged over several batches each time.
    long firstVersion = fixture.expectedRecords.get(4).version();
    assertThat(fixture.execute(createStore(4, 1, 600_000))).isInstanceOf(Outcome.Stored.class);

    runSplit();

    fixture.shards.forEach(SplitFixture.Replica::restartFromCheckpoint);
    fixture.checkPlacement();
    assertThat(fixture.execute(createStore(4, 0, 28)))
        .isInstanceOfSatisfying(
            Outcome.Stored.class, stored -> assertThat(stored.version()).isEqualTo(firstVersion));
    fixture.checkRecords(RECORD_COUNT);
    assertThat(IntStream.range(0, 4).map(s -> fixture.getDirectory(s).getProviderOfTier(0)))
        .as("the closing providers")
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void checksDetectALostRecordAndACopyInTheParent() {
    loadParent(HALVES, 20);
    fixture.interceptor =
        body ->
            body instanceof SplitRequest.PutRecord put && put.tag().low() == 7
                ? SplitFixture.createReply(SplitReply.Status.DONE)
                : null;
    fixture.startSplit();
    assertThatThrownBy(fixture::checkPlacement).hasMessageContaining("the ids in shard 0");

    fixture.runUntil(fixture::isSplitFinished);

    assertThatThrownBy(() -> fixture.checkRecords(20)).hasMessageContaining("record 7");
  }

  /** Like a change of leader, a split fails the condition rather than miss a delete. */
  @Test
  void absenceVersionOfTheParentPermitsNoStoreAtTheChild() {
    loadParent(HALVES, 20);
    var watch = new Operation.Fetch(computeTag(21), Precondition.NONE, false, 0, true);
    long parentVersion = ((Outcome.NotFound) fixture.execute(watch)).absenceVersion();

    runSplit();

    assertThat(storeIfMatch(21, parentVersion)).isInstanceOf(Outcome.PreconditionFailed.class);
    long childVersion = ((Outcome.NotFound) fixture.execute(watch)).absenceVersion();
    assertThat(storeIfMatch(21, childVersion)).isInstanceOf(Outcome.Stored.class);
  }

  private Outcome storeIfMatch(int id, long version) {
    var precondition = new Precondition(new long[] {version}, null);
    return fixture.execute(ShardFixture.createStore(id, new byte[1], precondition));
  }

  @Test
  void childReservesItsBlocksOnlyUntilItIsActivated() {
    loadParent(HALVES, 3000);
    int movingBlockCount = fixture.getDirectory(0).getBlockCount() / 2;
    fixture.planSplit();
    fixture.advanceMillis(2000);
    assertThat(fixture.getDirectory(1).getFormat()).isNull();
    assertThat(fixture.fetchStatus(1).leader().refusalCause()).isNull();

    fixture.startSplit();
    fixture.runUntil(() -> fixture.getDirectory(1).isCreated());
    int reservedCount = fixture.getDirectory(1).getPublicBlockCount();
    assertThat(reservedCount).isBetween(movingBlockCount, movingBlockCount * 11 / 10);
    fixture.runUntil(fixture::isSplitFinished);
    assertThat(fixture.getDirectory(1).getPublicBlockCount()).isEqualTo(reservedCount);

    fixture.shards.get(1).restartFromCheckpoint();
    fixture.executeAll(
        IntStream.range(0, 1000).mapToObj(n -> BackupFixture.createDelete(2 * n + 1)).toList());
    assertThat(fixture.getDirectory(1).getPublicBlockCount()).isLessThan(reservedCount / 2);
  }

  @Test
  void childOutageDuringTheCopyRefusesNoRequestAndTheSplitResumes() {
    loadParent(HALVES, RECORD_COUNT);
    fixture.startSplit();
    fixture.runUntil(() -> fixture.getDirectory(1).getRecordCount() > 200);

    fixture.interceptor = _ -> new CompletableFuture<>();
    for (int id = 0; id < 400; id++) {
      Operation write = id % 5 == 0 ? BackupFixture.createDelete(id) : createStore(id, 1, 100);
      assertThat(fixture.execute(write))
          .isInstanceOfAny(Outcome.Stored.class, Outcome.Deleted.class);
    }
    assertThat(fixture.getState(1)).isEqualTo(Handover.State.COPYING);

    fixture.interceptor = _ -> null;
    fixture.runUntil(fixture::isSplitFinished);
    fixture.checkRecords(RECORD_COUNT);
    fixture.checkPlacement();
  }

  /** Each copy of the record takes {@code copyMillis}, and a client replaces it twice a second. */
  @ParameterizedTest
  @CsvSource({"1500, 1", "7000, 1", "7000, 2"})
  void splitFinishesWhileAClientKeepsStoringALargeRecord(int copyMillis, int id) {
    int bodyBytes = 20_000;
    fixture = new SplitFixture(HALVES);
    fixture.requestDelayNanos = length -> copyMillis * 1_000_000L * length / bodyBytes;
    fixture.startSplit();
    fixture.execute(createStore(id, 0, bodyBytes));

    for (int serial = 1; serial <= 120 && !fixture.isSplitFinished(); serial++) {
      assertThat(fixture.execute(createStore(id, serial, bodyBytes)))
          .isInstanceOf(Outcome.Stored.class);
      fixture.advanceMillis(500);
    }

    assertThat(fixture.isSplitFinished()).isTrue();
    fixture.checkRecords(3);
    fixture.checkPlacement();
  }

  @Test
  void resultIsNotSentBeforeTheParentsBackupHoldsIt() {
    loadParent(HALVES, 20);
    var sentIds = new ArrayList<Integer>();
    fixture.interceptor =
        body -> {
          if (body instanceof SplitRequest.PutResults(var results)) {
            results.forEach(result -> sentIds.add(result.key().low()));
          }
          return null;
        };
    fixture.startSplit();
    fixture.runUntil(() -> fixture.getDirectory(1).isCreated());
    delayBackup(0, 1500);
    assertThat(fixture.execute(createStore(21, 0, 1))).isInstanceOf(Outcome.Stored.class);

    fixture.advanceMillis(1400);
    assertThat(fixture.getDirectory(1).getRecordCount()).isEqualTo(11);
    assertThat(sentIds).doesNotContain(21);

    fixture.runUntil(fixture::isSplitFinished);
    assertThat(sentIds).contains(21);
  }

  /** Shard 0 must back up its freeze, and shard 1 its activation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void cutoverWaitsForEachBackup(int delayedShard) {
    loadParent(HALVES, 20);
    fixture.startSplit();
    fixture.runUntil(() -> fixture.getState(1) == Handover.State.FROZEN);
    delayBackup(delayedShard, 1000);

    fixture.advanceMillis(900);

    assertThat(fixture.getDirectory(1).getOwnership().isActivated()).isEqualTo(delayedShard == 1);
    assertThat(fixture.getState(1)).isEqualTo(Handover.State.FROZEN);
    fixture.runUntil(fixture::isSplitFinished);
    fixture.checkRecords(20);
  }

  /** Holds the puts of the shard's backup for the next {@code millis}. */
  private void delayBackup(int shard, long millis) {
    long endNanos = fixture.scheduler.nanoTime() + millis * 1_000_000;
    fixture.shards.get(shard).transport =
        (node, request, timeoutNanos, callback) ->
            fixture.scheduler.schedule(
                BackupFixture.isBackupPut(request) ? endNanos - fixture.scheduler.nanoTime() : 0,
                () -> fixture.providers.send(node, request, timeoutNanos, callback));
  }

  /**
   * A provider must stay below 80%, so half a copy needs 0.5 / 0.8 more spare bytes per used one.
   */
  @Test
  void parentCountsTheChildsCopyAsUsed() {
    loadParent(HALVES, RECORD_COUNT);
    fixture.advanceMillis(20_000);
    double spareRatio = fixture.fetchStatus(0).leader().minSpareRatio();
    fixture.interceptor = _ -> new CompletableFuture<>();

    fixture.startSplit();
    fixture.advanceMillis(500);

    assertThat(fixture.fetchStatus(0).leader().minSpareRatio())
        .isCloseTo(spareRatio + 0.5 / 0.8, within(0.01));
  }

  /** By its own growth limit the child would refuse its copy, although that fits. */
  @Test
  void splitFinishesOnDisksThatAdmitNoGrowth() {
    loadParent(HALVES, RECORD_COUNT);
    fixture.startSplit();
    fixture.runUntil(() -> fixture.getDirectory(1).isCreated());
    for (var member : fixture.membership.listActiveNodes(1)) {
      MemoryNode node = fixture.providers.getNode(member.id());
      node.setCapacityBytes(120 << 20);
    }
    fixture.runUntil(() -> fixture.getDirectory(1).getRecordCount() > 0);

    fixture.runUntil(fixture::isSplitFinished);

    fixture.checkRecords(RECORD_COUNT);
    assertThat(fixture.execute(createStore(RECORD_COUNT + 1, 0, 100_000)))
        .isEqualTo(new Outcome.Refused(RefusalCause.DISK_FULL));
  }

  @Test
  void exportListsEachRecordOnceInEveryState() {
    loadParent(TWO_GENERATIONS, RECORD_COUNT);
    List<Integer> expectedIds = List.copyOf(fixture.expectedRecords.keySet());
    var listedStates = EnumSet.noneOf(Handover.State.class);
    fixture.startSplit();
    for (int count = 0; count < 1000 && !fixture.isSplitFinished(); count++) {
      Optional<List<Integer>> ids = listAllIds();
      if (ids.isPresent()) {
        assertThat(ids.get()).isEqualTo(expectedIds);
        listedStates.add(fixture.getState(1));
      }
      fixture.advanceMillis(30);
    }

    assertThat(fixture.isSplitFinished()).isTrue();
    assertThat(listedStates).contains(Handover.State.COPYING, Handover.State.DROPPING);
    assertThat(fixture.execute(createFetch(1))).isInstanceOf(Outcome.Found.class);
  }

  /** Returns empty if a shard refuses, as a child does between the freeze and its activation. */
  private Optional<List<Integer>> listAllIds() {
    var tags = new ArrayList<RecordTag>();
    CompletableFuture<Void> listing =
        CompletableFuture.allOf(
            IntStream.range(0, Shard.PARTITION_COUNT)
                .mapToObj(partition -> listSubtree(0, partition, tags))
                .toArray(CompletableFuture<?>[]::new));
    fixture.runUntil(listing::isDone);
    return listing.isCompletedExceptionally()
        ? Optional.empty()
        : Optional.of(tags.stream().map(RecordTag::low).sorted().toList());
  }

  private CompletableFuture<Void> listSubtree(int shard, int partition, List<RecordTag> tags) {
    return fixture
        .shards
        .get(shard)
        .shard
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
