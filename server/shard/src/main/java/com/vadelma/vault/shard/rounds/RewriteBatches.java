package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PageDraft;
import com.vadelma.vault.shard.records.PageRewrites;
import com.vadelma.vault.shard.records.ShufflePool;
import com.vadelma.vault.shard.store.pages.WriteAheadLog;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;

/** Sends the log batches of {@link PageRewrites}. They do not advance the shuffle pool's clock. */
final class RewriteBatches {
  private static final int MAX_BATCHES_IN_FLIGHT = 2;

  private final LeaderContext context;
  private final WriteAheadLog log;
  private final ShufflePool pool;
  private final PageRewrites rewrites;
  private final OperationTracker tracker;
  private int batchesInFlight;

  RewriteBatches(
      LeaderContext context, WriteAheadLog log, ShufflePool pool, OperationTracker tracker) {
    this.context = context;
    this.log = log;
    this.pool = pool;
    this.tracker = tracker;
    rewrites = pool.getRewrites();
  }

  void sendDueBatches() {
    // A rewrite would count as the repetition of a failed batch, unless that one held a store.
    if (log.isRepeatDue() && tracker.hasRecentArrival()) {
      return;
    }
    while (!rewrites.isEmpty()
        && batchesInFlight < MAX_BATCHES_IN_FLIGHT
        && log.findCapacity() > 0) {
      sendBatch(rewrites.takePages(Math.min(log.findCapacity(), RequestSizes.FULL_REQUEST_PAGES)));
    }
  }

  private void sendBatch(LongList slots) {
    var pages = new ArrayList<>(pool.copyPages(slots));
    while (pages.size() < RequestSizes.GROUP_PAGES) {
      pages.add(new PageDraft(context.pageCapacity));
    }
    batchesInFlight++;
    log.writeRewriteBatch(
        pages,
        isDurable -> {
          batchesInFlight--;
          if (!isDurable) {
            slots.forEach(rewrites::queuePage);
          }
        });
  }
}
