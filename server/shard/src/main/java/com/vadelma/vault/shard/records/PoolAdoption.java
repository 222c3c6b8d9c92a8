package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Pacer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the pages that a new leader's {@link PoolCopy} covers to its shuffle pool, in slices and
 * without reading them. It checks each page against the directory's count of live entries.
 */
final class PoolAdoption {
  private static final Logger LOG = LoggerFactory.getLogger(PoolAdoption.class);
  private static final int MAX_SLICE_PAGES = 1024;
  private static final int MAX_SLICE_ENTRIES = 128;
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The copy answers fetches meanwhile, so the adoption takes at most a tenth of the shard thread.
   */
  private static final int PAUSE_MULTIPLE = 9;

  private final LeaderContext context;
  private final RecordTable records;
  private final ShufflePool pool;
  private final PoolCopy copy;
  private final Runnable onIncompleteCopy;
  private final Pacer pacer;
  private InheritedWindow window = InheritedWindow.EMPTY;
  private int uncountedPageCount;
  private int nextAge;

  PoolAdoption(
      LeaderContext context,
      RecordTable records,
      ShufflePool pool,
      PoolCopy copy,
      Runnable onIncompleteCopy) {
    this.context = context;
    this.records = records;
    this.pool = pool;
    this.copy = copy;
    this.onIncompleteCopy = onIncompleteCopy;
    pacer = new Pacer(context);
  }

  void beginAdoption(InheritedWindow inherited, int inheritedUncountedPageCount) {
    uncountedPageCount = inheritedUncountedPageCount;
    window = inherited;
    nextAge = window.getRefillPageCount();
  }

  boolean isFinished() {
    return nextAge == window.size();
  }

  void adoptDueSlice() {
    if (isFinished() || !pacer.pollDue()) {
      return;
    }
    long startNanos = context.nanoTime();
    int firstAge = nextAge;
    int endAge = Math.min(window.size(), firstAge + MAX_SLICE_PAGES);
    for (int entryCount = 0; nextAge < endAge && entryCount < MAX_SLICE_ENTRIES; nextAge++) {
      long slot = window.getSlot(nextAge);
      List<PoolCopy.Entry> entries = copy.listEntries(slot);
      if (entries.size() != records.countLiveEntries(slot)) {
        abandonAdoption();
        return;
      }
      for (PoolCopy.Entry entry : entries) {
        double maxDelay =
            InheritedWindow.computeRemainingDelay(
                nextAge, uncountedPageCount, context.computeMaxPoolDelay());
        pool.addEntry(entry.tag(), entry.body(), slot, PoolCredit.Source.SWEEP, maxDelay);
      }
      entryCount += entries.size();
    }
    context.addCount(Counter.ADOPTED_PAGES, nextAge - firstAge);
    long pauseNanos =
        Math.clamp(
            PAUSE_MULTIPLE * (context.nanoTime() - startNanos), MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
    pacer.restartInterval(pauseNanos);
    context.schedule(pauseNanos, () -> {});
  }

  private void abandonAdoption() {
    LOG.error(
        "Shard {}: the copy of the last leader's shuffle pool is incomplete, so the pool is read"
            + " from the providers. No record is lost; please report this.",
        context.shard);
    context.addCount(Counter.INCOMPLETE_POOL_COPIES, 1);
    nextAge = window.size();
    context.execute(onIncompleteCopy);
  }
}
