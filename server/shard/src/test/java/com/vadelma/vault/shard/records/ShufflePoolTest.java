package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShufflePoolTest {
  private static final int PAGE_BYTES = 512;
  private static final int MAX_DELAY_PAGES = 2000;
  private static final int WHOLE = RecordLocation.WHOLE_RECORD;

  private final Directory directory = new Directory(PageCodec.getCapacity(PAGE_BYTES));
  private final List<LogEntry> proposals = new ArrayList<>();
  private Proposer proposer;
  private ShufflePool pool;
  private long sequence;
  private long nextSlot;

  @BeforeEach
  void createPoolWithoutMemory() throws Exception {
    createPool(0);
    openLogExtent(0);
  }

  private void createPool(long memoryBytes) throws Exception {
    var fixture = new ShardFixture(1);
    var context =
        new LeaderContext(
            0,
            new ShardSettings(PAGE_BYTES, 2, 1000, 3600, 60, 64, MAX_DELAY_PAGES / 2),
            directory,
            fixture,
            fixture.random,
            ShardMetrics.NONE,
            ShardObserver.NONE);
    proposer =
        new Proposer(
            context,
            (_, bytes, _) -> proposals.add(LogEntryCodec.decodeLogEntry(bytes)),
            1,
            () -> {});
    var copy = new PoolCopy();
    copy.followRemovals(directory.getRecords(), directory.getPages());
    pool =
        new ShufflePool(
            context,
            directory.getRecords(),
            copy,
            proposer,
            new SegmentedLruCache(memoryBytes).createReservation());
    copy.setMoveListener(pool::onEntryMoved);
  }

  private void openLogExtent(long number) {
    applyCommands(
        new Command.OpenExtent(
            number,
            1,
            Slots.MAX_EXTENT_SLOTS,
            new byte[40],
            new int[][] {{1}, {2}, {3}, {4}},
            new ExtentFormat(ExtentFormat.CURRENT_VERSION, 0, List.of(1, 1, 1, 1))),
        new Command.AddLogPads(number));
  }

  @Test
  void delaysFollowTheDistributionUpToTheLongest() {
    var releasedCounts = new ArrayList<>(List.of(0, 0, 0, 0));
    // One at a time, because simultaneous entries share a draw.
    for (int id = 0; id < 1000; id++) {
      storeRecord(id, 1, 10);
      for (int quarter = 0; quarter < 4; quarter++) {
        pool.onPagesRetired(MAX_DELAY_PAGES / 4);
        releasedCounts.set(quarter, releasedCounts.get(quarter) + packDueEntries().size());
      }
    }

    assertThat(releasedCounts)
        .zipSatisfy(
            List.of(367, 445, 172, 16),
            (count, expected) ->
                assertThat(count).isBetween(Math.max(1, expected - 50), expected + 50));
    assertThat(releasedCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(1000);
  }

  @Test
  void eventsWithoutRetiredPagesEndNoDelay() {
    // Spans nine shared draws, so that some entries are due and others still wait.
    int dueCount = 0;
    for (int id = 0; id < 4000; id++) {
      storeRecord(id, 1, 10);
      pool.onPagesRetired(id % 500 == 250 ? MAX_DELAY_PAGES / 4 : 0);
      dueCount += packDueEntries().size();
    }
    assertThat(dueCount).isBetween(1, 3999);

    for (int event = 0; event < 50_000; event++) {
      assertThat(packDueEntries()).isEmpty();
    }

    assertThat(pool.getClock()).isEqualTo(2);
  }

  @Test
  void overdueEntriesLeaveOneFlushAtATimeAndTakeNoCredit() {
    IntStream.range(0, 500).forEach(id -> storeRecord(id, 1, 400));
    pool.releaseDueEntries();
    int freePages = pool.getCredit().countFreePages(PoolCredit.Source.STORE);

    pool.flushEntriesThrough(Long.MAX_VALUE);

    int releasedCount = 0;
    for (List<PageEntry> flush = packDueEntries(); !flush.isEmpty(); flush = packDueEntries()) {
      assertThat(flush).hasSizeLessThan(3 * pool.getFlushPages());
      assertThat(pool.getCredit().countFreePages(PoolCredit.Source.STORE)).isEqualTo(freePages);
      releasedCount += flush.size();
    }
    assertThat(releasedCount).isEqualTo(500);
  }

  @Test
  void entriesBeyondTheMemoryLeaveEarlyAndNotInOrderOfArrival() {
    IntStream.range(0, 1000).forEach(id -> storeRecord(id, id + 1, 400));

    List<PageEntry> released = packDueEntries();

    assertThat(1000L - released.size())
        .isEqualTo(pool.getMaxWaitingBytes() / released.getFirst().getEncodedSize());
    assertThat(released.stream().mapToLong(PageEntry::version).average().orElseThrow())
        .isBetween(450.0, 550.0);
  }

  @Test
  void replacedVersionIsNeverFlushed() {
    storeRecord(0, 1, 10);
    pool.flushEntriesThrough(0);
    storeRecord(0, 2, 10);
    storeRecord(0, 3, 10);
    assertThat(pool.size()).as("the ready version 1 and the waiting version 3").isEqualTo(2);

    pool.onPagesRetired(MAX_DELAY_PAGES);

    assertThat(packDueEntries()).extracting(PageEntry::version).containsExactly(3L);
    assertThat(pool.size()).isOne();
  }

  @Test
  void entryThatTheDirectoryDoesNotNameIsNotAdded() {
    storeRecord(0, 1, 10);

    assertThat(
            pool.addEntry(new RecordTag(0, 0), createEntry(2, 10), 0, PoolCredit.Source.STORE, 1))
        .isFalse();
    assertThat(pool.size()).isOne();
  }

  @Test
  void overdueEntryIsFlushedAgainAfterAFailureAndStaysUntilItsRelocationApplies() {
    storeRecord(0, 1, 10);
    assertThat(pool.isFlushDue()).isFalse();
    pool.flushEntriesThrough(0);
    pool.packPage().onFailed();
    assertThat(pool.isFlushDue()).isTrue();

    pool.packPage().onDurable(7);
    proposer.proposeLogEntries();
    assertThat(proposals.getFirst().commands())
        .containsExactly(new Command.Relocate(new RecordTag(0, 0), 1, WHOLE, 7));
    assertThat(pool.isFlushDue()).isFalse();
    assertThat(pool.size()).isOne();

    proposer.onLogEntryApplied(List.of(new Result(Result.Status.APPLIED, 0, false)));
    assertThat(pool.size()).isZero();
  }

  @Test
  void entriesThatKeepTheWindowAboveItsBoundAreLoggedAgain() {
    IntStream.range(0, Slots.MAX_EXTENT_SLOTS).forEach(id -> storeRecord(id, id + 1, 10));
    openLogExtent(1);
    int maxWindowPages = 2 * MAX_DELAY_PAGES + ShufflePool.WINDOW_SLACK_PAGES;
    applyCommands(new Command.AddLogPages(nextSlot, maxWindowPages + 3 - Slots.MAX_EXTENT_SLOTS));

    pool.vacatePages(-1);

    assertThat(pool.isFlushDue()).isFalse();
    assertThat(pool.copyPages(pool.getRewrites().takePages(64)))
        .flatMap(page -> PageCodec.decodeEntries(page.encodePlaintext(PAGE_BYTES)))
        .extracting(PageEntry::version)
        .containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void logExtentIsRewrittenOnceWithItsDeadPages() {
    IntStream.range(0, 20).forEach(index -> storeRecord(index % 2, index + 1, 10));

    pool.vacateLogExtent(directory.getPages().findExtent(0));
    List<PageDraft> pages = pool.copyPages(pool.getRewrites().takePages(64));
    pool.vacateLogExtent(directory.getPages().findExtent(0));

    assertThat(pages).hasSize(20).filteredOn(page -> !page.isEmpty()).hasSize(2);
    assertThat(pool.getRewrites().isEmpty()).isTrue();
  }

  @Test
  void rewriteThatAFlushHasOvertakenMovesNothing() {
    storeRecord(0, 1, 10);
    PageDraft rewrite = pool.copyPages(LongList.of(0)).getFirst();
    pool.flushEntriesThrough(0);
    pool.packPage().onDurable(7);

    rewrite.onDurable(8);

    proposer.proposeLogEntries();
    assertThat(proposals.getFirst().commands())
        .containsExactly(new Command.Relocate(new RecordTag(0, 0), 1, WHOLE, 7));
  }

  @Test
  void versionThatIsStoredAgainEntersThePoolBesideItsDeadEntry() {
    storeRecord(0, 1, 10);
    PageDraft rewrite = pool.copyPages(LongList.of(0)).getFirst();
    pool.flushEntriesThrough(0);
    pool.flushEntriesThrough(-1);
    applyCommands(new Command.Delete(new RecordTag(0, 0), Precondition.NONE, null));
    storeRecord(0, 1, 10);

    rewrite.onDurable(8);

    proposer.proposeLogEntries();
    assertThat(proposals.getFirst().commands()).isEmpty();
    assertThat(packDueEntries()).isEmpty();
    pool.onPagesRetired(MAX_DELAY_PAGES);
    assertThat(packDueEntries()).extracting(PageEntry::version).containsExactly(1L);
  }

  @Test
  void entryThatDiesInAFlushIsNotRelocated() {
    storeRecord(0, 1, 10);
    pool.flushEntriesThrough(0);
    PageDraft page = pool.packPage();
    applyCommands(new Command.Delete(new RecordTag(0, 0), Precondition.NONE, null));

    page.onDurable(7);

    proposer.proposeLogEntries();
    assertThat(proposals.getFirst().commands()).isEmpty();
    assertThat(pool.size()).isZero();
  }

  @Test
  void backlogTakesTheCreditOfStores() {
    IntStream.range(0, 2500).forEach(id -> storeRecord(id, 1, 400));

    pool.releaseDueEntries();

    assertThat(pool.isFlushDue()).isTrue();
    assertThat(pool.getCredit().countFreePages(PoolCredit.Source.STORE)).isNegative();
  }

  /** The directory counts 512 MiB of records, whose 200th exceeds the backlog of 1.1 MB. */
  @ParameterizedTest
  @CsvSource({"24, true", "4, false"})
  void backlogOfALargeShardLeavesCreditIfMemoryAllows(int memoryMib, boolean hasCredit)
      throws Exception {
    createPool((long) memoryMib << 20);
    IntStream.rangeClosed(1, 512).forEach(id -> addRecordToDirectory(-id, 1, 1 << 20));
    IntStream.range(0, 2500).forEach(id -> storeRecord(id, 1, 400));
    pool.onPagesRetired(1 << 20);

    pool.releaseDueEntries();
    pool.releaseDueEntries();

    assertThat(pool.getCredit().countFreePages(PoolCredit.Source.STORE) > 0).isEqualTo(hasCredit);
    assertThat(packDueEntries()).hasSize(2500);
  }

  private long addRecordToDirectory(int id, long version, int byteCount) {
    var tag = new RecordTag(id, 0);
    long slot = nextSlot++;
    applyCommands(
        new Command.AddLogPages(slot, 1),
        new Command.Store(
            tag, new RecordLocation(version, byteCount, 1, slot), Precondition.NONE, null));
    return slot;
  }

  private void storeRecord(int id, long version, int byteCount) {
    var tag = new RecordTag(id, 0);
    long slot = addRecordToDirectory(id, version, byteCount);
    assertThat(
            pool.addEntry(tag, createEntry(version, byteCount), slot, PoolCredit.Source.STORE, 1))
        .isTrue();
  }

  private static PageEntry createEntry(long version, int byteCount) {
    return new PageEntry(new byte[1], version, WHOLE, new byte[byteCount], MediaType.NONE);
  }

  private List<PageEntry> packDueEntries() {
    pool.releaseDueEntries();
    var entries = new ArrayList<PageEntry>();
    for (PageDraft page = pool.packPage(); page != null; page = pool.packPage()) {
      entries.addAll(PageCodec.decodeEntries(page.encodePlaintext(PAGE_BYTES)));
    }
    return entries;
  }

  private void applyCommands(Command... commands) {
    directory.applyLogEntry(1, new LogEntry(1, 1, sequence++, 0, List.of(commands)));
  }
}
