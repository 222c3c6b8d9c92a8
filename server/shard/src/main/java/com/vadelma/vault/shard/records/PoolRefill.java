package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the retired pages that a new leader reads again to refill the shuffle pool. It keeps more
 * of them in flight while they arrive quickly, and one batch on a congested link, which it shares
 * with clients.
 *
 * <p>Each provider has its own random order, or two could pair the labels that share both a batch
 * and the round of their first read. The orders ignore fetches. A page that went first because a
 * fetch waits for it would be seen as a real read, and the order of retirement would show which
 * reads were staggered.
 */
public final class PoolRefill {
  static final int MIN_BATCH_PAGES = 64;
  private static final int MAX_PAGES_IN_FLIGHT = 768;

  /**
   * The latency at which the pages in flight neither grow nor shrink. It is below the hedge delay.
   */
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  /** For each page that has not been read, the number of pages that were retired after it. */
  private final Long2IntMap ages = new Long2IntOpenHashMap();

  private final List<LongList> ordersByProvider = new ArrayList<>();
  private final LongSet startedSlots = new LongOpenHashSet();
  private int nextIndex;
  private int pagesInFlight;
  private int limitPages = MIN_BATCH_PAGES;

  /** Equally many shares for each provider, mostly of different pages. */
  public final class Batch {
    private final int startIndex = nextIndex;
    private final int size = Math.min(limitPages - pagesInFlight, countRemainingShares());
    private final int windowPages = limitPages;
    private final long sentNanos;
    private final LongList newPages = new LongArrayList();
    private int answeredCount;

    private Batch(long sentNanos) {
      this.sentNanos = sentNanos;
    }

    public LongList getSlots(int provider) {
      return ordersByProvider.get(provider).subList(startIndex, startIndex + size);
    }

    /** Returns the pages of which no earlier batch had a share. */
    public LongList getNewPages() {
      return newPages;
    }

    /** Call it once for each provider, when all its shares have arrived or failed. */
    public void onProviderAnswered(long nowNanos) {
      if (++answeredCount == ordersByProvider.size()) {
        pagesInFlight -= size;
        // The lower bound lets the pages in flight at most double in one round trip.
        long latencyNanos = Math.max(nowNanos - sentNanos, TARGET_LATENCY_NANOS / 2);
        limitPages =
            Math.clamp(
                windowPages * TARGET_LATENCY_NANOS / latencyNanos,
                MIN_BATCH_PAGES,
                MAX_PAGES_IN_FLIGHT);
      }
    }
  }

  /** {@code shuffler} is called once for each provider, and reorders the list that it is given. */
  PoolRefill(long[] retiredSlots, Consumer<LongList> shuffler) {
    for (long slot : retiredSlots) {
      ages.put(slot, retiredSlots.length - 1 - ages.size());
    }
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      ordersByProvider.add(new LongArrayList(retiredSlots));
      shuffler.accept(ordersByProvider.getLast());
    }
  }

  boolean isFinished() {
    return countRemainingShares() == 0 && pagesInFlight == 0;
  }

  boolean isPending(long slot) {
    return ages.containsKey(slot);
  }

  /** Returns how many pages earlier leaders retired after {@code slot}; 0 unless it is pending. */
  int getAge(long slot) {
    return ages.get(slot);
  }

  boolean isBatchDue() {
    return countRemainingShares() > 0
        && pagesInFlight + Math.max(MIN_BATCH_PAGES, limitPages / 4) <= limitPages;
  }

  @Nullable Batch takeDueBatch(long nowNanos) {
    if (!isBatchDue()) {
      return null;
    }
    var batch = new Batch(nowNanos);
    nextIndex += batch.size;
    pagesInFlight += batch.size;
    for (int provider = 0; provider < ordersByProvider.size(); provider++) {
      batch.getSlots(provider).longStream().filter(startedSlots::add).forEach(batch.newPages::add);
    }
    return batch;
  }

  void onReadEnded(long slot) {
    ages.remove(slot);
  }

  private int countRemainingShares() {
    return ordersByProvider.getFirst().size() - nextIndex;
  }
}
