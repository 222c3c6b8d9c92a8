package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.SplitFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splits of a parent in which provider 0 forges some closing shares on all its nodes. */
class SplitDamageTest {
  private static final int RECORD_COUNT = 900;
  private static final int FORGERY_PERIOD = 40;
  private static final Outcome UNREADABLE = new Outcome.Refused(RefusalCause.PAGE_UNREADABLE);

  private SplitFixture fixture;
  private boolean isForging = true;

  private void createDamagedParent(List<SplitFixture.Edge> edges) {
    fixture = new SplitFixture(edges);
    assertThat(
            fixture.executeAll(
                IntStream.range(0, RECORD_COUNT)
                    .mapToObj(
                        id ->
                            createStore(id, 0, 2000)
                                .withIndexKeys(IndexKeys.of(List.of("id=" + id))))
                    .toList()))
        .hasOnlyElementsOfType(Outcome.Stored.class);
    ShardDirectory directory = fixture.getDirectory(0);
    long endStep = directory.getStepCount() + 3L * directory.getEvictionPeriod();
    fixture.runUntil(() -> directory.getWindowStart() >= endStep);
    SplitFixture.Replica parent = fixture.shards.getFirst();
    parent.restartFromCheckpoint();
    var oldItems = new HashSet<Label>();
    fixture
        .membership
        .listActiveNodes(0)
        .forEach(node -> oldItems.addAll(fixture.providers.getNode(node.id()).listItems()));
    parent.transport =
        (node, request, timeoutNanos, callback) ->
            fixture.providers.send(
                node,
                request,
                timeoutNanos,
                response -> {
                  if (isForging
                      && request instanceof Request.GetSlots get
                      && response instanceof Response.Slots reply) {
                    forgeSlots(oldItems, get, reply);
                  }
                  callback.accept(response);
                });
  }

  /** Alters the same slots in each copy, which has a label of its own. */
  private static void forgeSlots(Set<Label> items, Request.GetSlots get, Response.Slots reply) {
    int offset = 0;
    for (int item = 0; item < get.getItemCount(); item++) {
      for (int count = Integer.bitCount(get.getMask(item) & 0xffff); count > 0; count--) {
        if (items.contains(get.getLabel(item))
            && reply.slots().getLong(offset) % FORGERY_PERIOD == 0) {
          reply.slots().setLong(offset, 1);
        }
        offset += get.slotBytes();
      }
    }
  }

  private List<Integer> listPlaceholderIds(int shard) {
    return fixture.listStoredTags(shard).stream()
        .filter(tag -> fixture.getDirectory(shard).findRecord(tag).isPlaceholder())
        .map(RecordTag::low)
        .sorted()
        .toList();
  }

  /** Shard 3 gets its records through shard 1, which has only placeholders when it splits. */
  @Test
  void unreadableRecordsReachTheChildrenOnceTheirSlotsReturn() {
    createDamagedParent(SplitFixture.TWO_GENERATIONS);
    fixture.startSplit();
    fixture.runUntil(fixture::isSplitFinished);
    List<Integer> placeholderIds = listPlaceholderIds(3);
    assertThat(placeholderIds).hasSizeGreaterThan(2);
    for (int id = 4; id < RECORD_COUNT; id += 6) {
      Outcome outcome = fixture.execute(createFetch(id));
      if (placeholderIds.contains(id)) {
        assertThat(outcome).isEqualTo(UNREADABLE);
        assertThat(fixture.getDirectory(3).findIndexEntry(ShardFixture.computeTag(id)).keyHashes())
            .containsExactly(new IndexHasher(fixture.keyring).hashKey("id=" + id));
        assertThat(
                new SplitQueries(fixture)
                    .fetchPage(
                        "id=" + id, List.of(PostingRequest.ScopeRange.ALL), Posting.START, 10)
                    .refusal)
            .isEqualTo(RefusalCause.PAGE_UNREADABLE);
      } else {
        fixture.checkRecord(id, outcome);
      }
    }
    assertThat(fixture.execute(createStore(placeholderIds.get(0), 1, 10)))
        .isInstanceOf(Outcome.Stored.class);
    assertThat(fixture.execute(BackupFixture.createDelete(placeholderIds.get(1))))
        .isInstanceOf(Outcome.Deleted.class);
    fixture.shards.forEach(SplitFixture.Replica::restartFromCheckpoint);
    fixture.advanceMillis(3000);

    isForging = false;

    fixture.runUntil(() -> countStoredRecords() == RECORD_COUNT - 1);
    fixture.checkRecords(RECORD_COUNT);
    fixture.checkPlacement();
  }

  private long countStoredRecords() {
    return IntStream.range(0, fixture.shards.size())
        .mapToLong(shard -> fixture.getDirectory(shard).getRecordCount())
        .sum();
  }

  /**
   * A client may delete the record at the child while jobs carry the parent's copy to new arrays.
   * So the release of the parent's old extents is no evidence of an erasure.
   */
  @Test
  void parentReportsNoErasureUntilItsLastCopyIsDeleted() {
    createDamagedParent(SplitFixture.HALVES);
    assertThat(fixture.fetchStatus(0).extentRange()).isNotNull();
    fixture.startSplit();
    fixture.runUntil(fixture::isSplitFinished);
    fixture.shards.getFirst().restartFromCheckpoint();
    for (int count = 0; count < 300; count++) {
      assertThat(fixture.fetchStatus(0).extentRange()).as("the range with copies").isNull();
      fixture.advanceMillis(10);
    }
    List<Integer> placeholderIds = listPlaceholderIds(1);
    assertThat(placeholderIds).isNotEmpty();

    fixture.executeAll(placeholderIds.stream().map(BackupFixture::createDelete).toList());
    fixture.advanceMillis(3000);

    fixture.checkPlacement();
    assertThat(fixture.fetchStatus(0).extentRange()).isNotNull();
  }

  @Test
  void retainedRecordsCauseNoWritesWithoutClients() {
    createDamagedParent(SplitFixture.HALVES);
    fixture.startSplit();
    fixture.runUntil(fixture::isSplitFinished);
    fixture.advanceMillis(20_000);
    assertThat(listPlaceholderIds(1)).isNotEmpty();

    int[] putCount = {0};
    fixture.providers.setRequestListener(
        (_, request) -> putCount[0] += request instanceof Request.Put ? 1 : 0);
    fixture.advanceMillis(30_000);

    assertThat(putCount[0]).isZero();
  }

  @Test
  void recordThatReturnsDuringTheCopyIsReadableFromTheActivationOn() {
    createDamagedParent(SplitFixture.HALVES);
    // A child that commits no results delays the cutover.
    fixture.interceptor =
        body -> body instanceof SplitRequest.PutResults ? new CompletableFuture<>() : null;
    fixture.startSplit();
    fixture.runUntil(() -> fixture.getDirectory(1).getRecordCount() == RECORD_COUNT / 2);
    assertThat(listPlaceholderIds(1)).isNotEmpty();

    isForging = false;

    assertThat(
            fixture.scheduler.runUntil(
                () -> fixture.getDirectory(1).getPlaceholderCount() == 0, Duration.ofSeconds(60)))
        .isTrue();
    assertThat(fixture.getState(1)).isEqualTo(Handover.State.COPYING);
    fixture.interceptor = _ -> null;
    fixture.runUntil(fixture::isSplitFinished);
    fixture.checkRecords(RECORD_COUNT);
  }
}
