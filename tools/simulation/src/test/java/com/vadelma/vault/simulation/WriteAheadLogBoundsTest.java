package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.core.RequestSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The memory, the refill window and the lifetime of the log and the shuffle pool. */
class WriteAheadLogBoundsTest {
  private static final int PAGE_BYTES = 512;
  private static final int MIN_POOL_DELAY_PAGES = 1000;
  private static final int ERASURE_DEADLINE_SECONDS = 600;

  /** The pool's credit, and a full flush with its slack. */
  private static final int BACKLOG_PAGES = RequestSizes.MAX_BACKLOG_PAGES + 288;

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final RecordLocator locator = shard.createLocator();
  private final SplittableRandom random = new SplittableRandom(2);
  private final List<Outcome> outcomes = new ArrayList<>();
  private ShardReplica leader;
  private PageTable pages;

  /** Busy rounds defer shares, and the stores that follow cause no round that would read them. */
  @Test
  void windowStaysNearTheLongestDelayWhenFetchesStop() {
    startLeader(PAGE_BYTES, 0);
    int maxWindowPages = 0;
    int maxLogSlots = 0;
    for (int index = 0; index < 20_000; index++) {
      storeRecord(index % 6000, new byte[400]);
      if (index > 6000 && index < 8000) {
        fetchRecord(random.nextInt(6000));
      }
      shard.runFor(MILLISECONDS.toNanos(1) / 5);
      maxWindowPages = Math.max(maxWindowPages, pages.getRecentlyRetiredCount());
      maxLogSlots =
          Math.max(
              maxLogSlots,
              pages.getLogExtents().stream().mapToInt(Extent::getWrittenSlotCount).sum());
    }

    assertThat(outcomes).hasOnlyElementsOfTypes(Outcome.Stored.class, Outcome.Found.class);
    assertThat(maxWindowPages)
        .as("pages of the refill window")
        .isBetween(MIN_POOL_DELAY_PAGES, 3 * MIN_POOL_DELAY_PAGES);
    assertThat(maxLogSlots).isLessThan(4 * MIN_POOL_DELAY_PAGES);
  }

  @Test
  void poolStaysWithinTheCacheSizeUnderOverload() {
    int cacheBytes = 2 << 20;
    startLeader(PAGE_BYTES, cacheBytes);
    int maxEntryCount = 0;
    for (int index = 0; index < 100_000; index++) {
      storeRecord(index, new byte[400]);
      if (index % 200 == 0) {
        maxEntryCount = Math.max(maxEntryCount, countPooledEntries());
      }
    }

    assertThat(outcomes).contains(new Outcome.Refused(Outcome.RefusalCause.OVERLOADED));
    assertThat(maxEntryCount * PAGE_BYTES).isBetween(cacheBytes / 4, cacheBytes);
  }

  @Test
  void largestRecordPassesThroughTheSmallestPool() {
    startLeader(ShardSettings.DEFAULT.pageBytes(), 0);
    byte[] body = new byte[Operation.MAX_BODY_BYTES];
    random.nextBytes(body);

    storeRecord(0, body);
    assertThat(measurePoolUntilAnswered(1)).isLessThan(MIN_POOL_DELAY_PAGES / 2 + BACKLOG_PAGES);
    fetchRecord(0);
    assertThat(measurePoolUntilAnswered(2)).isLessThan(MIN_POOL_DELAY_PAGES / 2 + BACKLOG_PAGES);

    assertThat(((Outcome.Found) outcomes.getLast()).body()).isEqualTo(body);
  }

  @Test
  void idlePoolDrainsWithinTheErasureDeadline() {
    storeFewRecords();
    long nextExtentNumber = pages.getNextExtentNumber();

    shard.runFor(SECONDS.toNanos(ERASURE_DEADLINE_SECONDS) * 3 / 4);

    assertThat(pages.getExtents()).allMatch(extent -> extent.getNumber() >= nextExtentNumber);
    assertFirstRecordIsReadable();
  }

  @Test
  void keyRotationFinishesWithAnIdlePool() {
    storeFewRecords();

    int generation = shard.rotateKey();
    shard.runFor(SECONDS.toNanos(10));

    assertThat(readStatus().oldestKeyGeneration()).isEqualTo(generation);
    assertFirstRecordIsReadable();
  }

  /** Hours of overwrites of one record open this many log extents, and cause no flush. */
  @Test
  void flushAfterAMillionLogExtentsUsesNoPadFromBeforeThem() {
    startLeader(PAGE_BYTES, 0);
    pages.skipExtentNumbersBelow(1 << 20);

    for (int index = 0; index < 5000; index++) {
      storeRecord(index, new byte[400]);
      shard.runFor(MILLISECONDS.toNanos(1));
    }

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Stored.class);
    assertFirstRecordIsReadable();
  }

  private void startLeader(int pageBytes, long cacheBytes) {
    leader =
        shard.startLeader(
            new ShardSettings(
                pageBytes, 2, 6000, ERASURE_DEADLINE_SECONDS, 60, 1024, MIN_POOL_DELAY_PAGES),
            cacheBytes,
            Set.of(),
            ShardMetrics.NONE,
            ShardObserver.NONE,
            transport -> transport);
    pages = leader.getDirectory().getPages();
  }

  private void storeFewRecords() {
    startLeader(PAGE_BYTES, 0);
    for (int index = 0; index < 10; index++) {
      storeRecord(index, new byte[100]);
    }
    shard.runFor(SECONDS.toNanos(5));
    assertThat(countPooledEntries()).isEqualTo(10);
  }

  private void assertFirstRecordIsReadable() {
    shard.startLeading(leader);
    shard.runFor(SECONDS.toNanos(1));
    fetchRecord(0);
    shard.runFor(SECONDS.toNanos(1));
    assertThat(outcomes.getLast()).isInstanceOf(Outcome.Found.class);
  }

  /** Returns the most entries in the pool until {@code answerCount} operations are answered. */
  private int measurePoolUntilAnswered(int answerCount) {
    int maxEntryCount = 0;
    while (outcomes.size() < answerCount) {
      maxEntryCount = Math.max(maxEntryCount, countPooledEntries());
    }
    return maxEntryCount;
  }

  private int countPooledEntries() {
    return readStatus().leader().shufflePoolSize();
  }

  /** Takes a millisecond of virtual time. */
  private ShardStatus readStatus() {
    CompletableFuture<ShardStatus> status = leader.getStatus();
    shard.runFor(MILLISECONDS.toNanos(1));
    return status.resultNow();
  }

  private void storeRecord(int index, byte[] body) {
    byte[] id = formatId(index);
    leader.submit(
        new Operation.Store(locator.computeTag(id), Precondition.NONE, null, id, body),
        outcomes::add);
  }

  private void fetchRecord(int index) {
    leader.submit(
        new Operation.Fetch(locator.computeTag(formatId(index)), Precondition.NONE, false),
        outcomes::add);
  }

  private static byte[] formatId(int index) {
    return ("r" + index).getBytes(UTF_8);
  }
}
