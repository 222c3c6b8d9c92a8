package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver.BackgroundRequest;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.PageDraft;
import com.vadelma.vault.shard.records.ShufflePool;
import com.vadelma.vault.shard.store.pages.FlushWriter;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the shuffle pool's ready entries, and replenishes the pad pool. No client waits for it.
 */
final class Flushes {
  private final LeaderContext context;
  private final RoundPlanner planner;
  private final FlushWriter writer;
  private final ShufflePool pool;
  private boolean isFlushTaskScheduled;
  private boolean maySendFlush;

  Flushes(LeaderContext context, RoundPlanner planner, FlushWriter writer, ShufflePool pool) {
    this.context = context;
    this.planner = planner;
    this.writer = writer;
    this.pool = pool;
  }

  /**
   * Gives each flush a task of its own. It takes milliseconds, for which the answers and the log
   * entry of the present event would otherwise wait.
   */
  void sendDueFlushes() {
    writer.resumeReplenishment();
    boolean isBlocked = maySendFlush && !trySendFlush();
    maySendFlush = false;
    if (!isBlocked && !isFlushTaskScheduled && findCapacity() != null) {
      isFlushTaskScheduled = true;
      context.execute(
          () -> {
            isFlushTaskScheduled = false;
            maySendFlush = true;
          });
    }
  }

  /** Returns null if no flush is due, or if it must wait. */
  private @Nullable WriteCapacity findCapacity() {
    if (pool.isFlushDue()) {
      return writer.findCapacity(pool.getFlushPages());
    }
    return writer.needsPads() ? writer.findCapacity(RequestSizes.MAX_FLUSH_SLOTS) : null;
  }

  private boolean trySendFlush() {
    WriteCapacity capacity = findCapacity();
    if (capacity == null) {
      return false;
    }
    List<PageDraft> pages = packPages(pool.isFlushDue() ? planner.planFlushPages(capacity) : 0);
    int slotCount = planner.planFlushSlots(capacity, pages.size(), writer.needsPads());
    if (slotCount == 0) {
      return false;
    }
    context.observer.onBackgroundRequestStarted(context.shard, BackgroundRequest.FLUSH);
    writer.writeFlush(
        pages,
        page -> planner.chooseClosingProvider(page.findFragment(), context.random),
        slotCount);
    return true;
  }

  private List<PageDraft> packPages(int maxPages) {
    var pages = new ArrayList<PageDraft>(maxPages);
    while (pages.size() < maxPages) {
      PageDraft page = pool.packPage();
      if (page == null) {
        break;
      }
      context.addCount(Counter.ENTRY_BYTES_WRITTEN, context.pageCapacity - page.getFreeBytes());
      pages.add(page);
    }
    Collections.shuffle(pages, context.random);
    return pages;
  }
}
