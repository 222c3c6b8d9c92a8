package com.vadelma.vault.shard.rounds;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.shard.store.pages.DeferredReads;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Staggers the reads that no client waits for. Each provider is asked for its share of such a page
 * in an independently drawn round, so two providers cannot pair those labels by round and age.
 */
public final class DeferredShares implements DeferredReads {
  /** The shares per provider from which a round draws. */
  static final int POOL_SIZE = 32;

  /**
   * A share is drawn first after half this time, and all are flushed after the whole. The shuffle
   * pool's longest delay counts as this time too, because a deferred page lengthens a new leader's
   * refill by every page that is retired after it.
   */
  static final long MAX_DELAY_NANOS = SECONDS.toNanos(2);

  private record Share(long slot, long addedNanos) {}

  /** For each provider, oldest first. */
  private final List<List<Share>> pools =
      Stream.<List<Share>>generate(ArrayList::new).limit(Membership.PROVIDER_COUNT).toList();

  private final RandomGenerator random;
  private final LongSupplier clockNanos;
  private long poolClockNanos;
  private boolean isDraining;

  public DeferredShares(RandomGenerator random, LongSupplier clockNanos) {
    this.random = random;
    this.clockNanos = () -> clockNanos.getAsLong() + poolClockNanos;
  }

  /** Ages the shares by the advance of the shuffle pool's clock. */
  void setPoolClock(double poolClock) {
    poolClockNanos = (long) (poolClock * MAX_DELAY_NANOS);
  }

  /** Makes every deferred share overdue while {@code draining} is set. */
  void setDraining(boolean draining) {
    isDraining = draining;
  }

  /** Returns how many shares the smallest pool lacks. */
  int countMissingShares() {
    int missingCount = 0;
    for (List<Share> pool : pools) {
      missingCount = Math.max(missingCount, POOL_SIZE - pool.size());
    }
    return missingCount;
  }

  /** Returns whether rounds have stopped drawing, so that all shares must be read now. */
  boolean needsFlush() {
    for (List<Share> pool : pools) {
      if (isDraining ? !pool.isEmpty() : hasOlderShare(pool, MAX_DELAY_NANOS)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public LongStream streamPages() {
    return pools.stream().flatMap(List::stream).mapToLong(Share::slot);
  }

  /**
   * Returns the pages whose shares one round reads at {@code provider}, and defers the rest of
   * {@code newPages}.
   *
   * @param isUrgent selects the pages, new or deferred, that this round must read
   * @param minCount random deferred shares fill the result to this size
   */
  LongList exchangeShares(
      int provider, LongCollection newPages, LongPredicate isUrgent, int minCount) {
    List<Share> pool = pools.get(provider);
    var slots = new LongArrayList();
    pool.removeIf(share -> isUrgent.test(share.slot()) && slots.add(share.slot()));
    long nowNanos = clockNanos.getAsLong();
    for (long slot : newPages) {
      if (isUrgent.test(slot)) {
        slots.add(slot);
      } else {
        pool.add(new Share(slot, nowNanos));
      }
    }
    while (!pool.isEmpty() && (slots.size() < minCount || pool.size() > POOL_SIZE)) {
      int index = hasOlderShare(pool, MAX_DELAY_NANOS / 2) ? 0 : random.nextInt(pool.size());
      slots.add(pool.remove(index).slot());
    }
    return slots;
  }

  @Override
  public LongList takeSharesThrough(int provider, long lastSlot) {
    var slots = new LongArrayList();
    pools.get(provider).removeIf(share -> share.slot() <= lastSlot && slots.add(share.slot()));
    return slots;
  }

  private boolean hasOlderShare(List<Share> pool, long ageNanos) {
    return !pool.isEmpty() && clockNanos.getAsLong() - pool.getFirst().addedNanos() > ageNanos;
  }
}
