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
  private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final LeaderContext context;
  private final RecordTable records;
  private final ShufflePool pool;
  private final PoolCopy copy;
  private final Runnable onIncompleteCopy;
  private final Pacer pacer;
  private InheritedWindow window = InheritedWindow.EMPTY;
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

  void beginAdoption(InheritedWindow inherited) {
    window = inherited;
    nextAge = window.getRefillPageCount();
  }

  boolean isFinished() {
    return nextAge == window.size();
  }

  void adoptDueSlice() {
    if (isFinished() || !pacer.isDue()) {
      return;
    }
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
            InheritedWindow.computeRemainingDelay(nextAge, context.computeMaxPoolDelay());
        pool.addEntry(entry.tag(), entry.body(), slot, PoolCredit.Source.SWEEP, maxDelay);
      }
      entryCount += entries.size();
    }
    context.addCount(Counter.ADOPTED_PAGES, nextAge - firstAge);
    pacer.restartInterval(SLICE_INTERVAL_NANOS);
    context.schedule(SLICE_INTERVAL_NANOS, () -> {});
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
