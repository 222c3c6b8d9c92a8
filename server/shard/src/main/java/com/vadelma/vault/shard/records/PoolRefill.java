package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.ints.IntList;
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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the retired pages that a new leader reads again to refill the shuffle pool. It reads them
 * chunk by chunk, which bounds the shares that wait for the rest of their page.
 *
 * <p>Within a chunk each provider has its own random order, or two could pair the labels that share
 * both a batch and the round of their first read. No order depends on fetches. A page that went
 * first because a fetch waits for it would be seen as a real read, and the exact order of
 * retirement would show which reads were staggered.
 */
public final class PoolRefill {
  public static final int CHUNK_PAGES = 4096;

  /** The longest expected wait of a fetch. */
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The time after which the refill's mean rate predicts a wait. */
  static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How many chunks {@link #ages} covers beyond those that have started. */
  private static final int LOOKAHEAD_CHUNKS = 16;

  private final InheritedWindow window;
  private final LongPredicate isStored;
  private final Consumer<LongList> shuffler;
  private final long startNanos;
  private final IntList chunkOrder;

  /** The inverse of {@link #chunkOrder}. */
  private final int[] ranksByChunk;

  /** The age of each page of the indexed chunks whose read has not ended. */
  private final Long2IntMap ages = new Long2IntOpenHashMap();

  private final RefillLimit limit = new RefillLimit();
  private Chunk currentChunk = new Chunk(LongList.of(), _ -> {});
  private int indexedChunkCount;
  private int startedChunkCount;

  /** The pages of the answered batches, and those of started chunks that are no longer stored. */
  private long passedPageCount;

  /** The pages of one chunk, in the order of each provider. */
  private static final class Chunk {
    private final List<LongList> ordersByProvider = new ArrayList<>();
    private final LongSet startedSlots;
    private int nextIndex;

    Chunk(LongList slots, Consumer<LongList> shuffler) {
      startedSlots = new LongOpenHashSet(slots.size());
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        ordersByProvider.add(new LongArrayList(slots));
        shuffler.accept(ordersByProvider.getLast());
      }
    }

    int countRemainingShares() {
      return ordersByProvider.getFirst().size() - nextIndex;
    }
  }

  /** Equally many shares for each provider, mostly of different pages. */
  public final class Batch {
    private final Chunk chunk = currentChunk;
    private final int startIndex = chunk.nextIndex;
    private final int size = Math.min(limit.computeBatchPages(), chunk.countRemainingShares());
    private final int initialLimitPages = limit.beginBatch(size);
    private final long sentNanos;
    private final LongList newPages = new LongArrayList();
    private int answeredCount;

    private Batch(long sentNanos) {
      this.sentNanos = sentNanos;
      chunk.nextIndex += size;
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        getSlots(provider).longStream().filter(chunk.startedSlots::add).forEach(newPages::add);
      }
    }

    public LongList getSlots(int provider) {
      return chunk.ordersByProvider.get(provider).subList(startIndex, startIndex + size);
    }

    /** Returns the pages of which no earlier batch had a share. */
    public LongList getNewPages() {
      return newPages;
    }

    /** Call it once for each provider, when all its shares have arrived or failed. */
    public void onProviderAnswered(long nowNanos) {
      if (++answeredCount == Slots.SHARE_COUNT) {
        limit.endBatch(size, initialLimitPages, nowNanos - sentNanos);
        passedPageCount += size;
        if (isFinished()) {
          ages.keySet().removeIf(isStored.negate());
        }
      }
    }
  }

  /**
   * Creates the refill of the chunks in {@code chunkOrder}, which is a permutation of the newest
   * ones. {@code shuffler} reorders a list, and is called once for each chunk and provider.
   */
  PoolRefill(
      InheritedWindow window,
      IntList chunkOrder,
      LongPredicate isStored,
      Consumer<LongList> shuffler,
      long nowNanos) {
    this.window = window;
    this.chunkOrder = chunkOrder;
    this.isStored = isStored;
    this.shuffler = shuffler;
    startNanos = nowNanos;
    ranksByChunk = new int[chunkOrder.size()];
    for (int rank = 0; rank < ranksByChunk.length; rank++) {
      ranksByChunk[chunkOrder.getInt(rank)] = rank;
    }
  }

  /** Returns whether every share has been requested, and has arrived or failed. */
  boolean isFinished() {
    return !hasUnrequestedShares() && limit.getPagesInFlight() == 0;
  }

  /** Returns whether the read of every page has ended, retries included. */
  boolean isSettled() {
    return isFinished() && ages.isEmpty();
  }

  /** Returns whether the read of {@code slot} has not ended, and it has begun or is near. */
  boolean isPending(long slot) {
    return ages.containsKey(slot);
  }

  /** Returns how many pages earlier leaders retired after {@code slot}; 0 unless it is pending. */
  int getAge(long slot) {
    return ages.get(slot);
  }

  long getPassedPageCount() {
    return passedPageCount;
  }

  /**
   * Returns whether a fetch would wait for more than a chunk and {@link #MAX_WAIT_NANOS}. {@code
   * slot} must be an inherited page that has not been read.
   */
  boolean isDistant(long slot, long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos < MIN_SAMPLE_NANOS) {
      return false;
    }
    int chunkPages = window.getChunkPages();
    long chunkCount =
        isPending(slot) ? ranksByChunk[getAge(slot) / chunkPages] + 1 : chunkOrder.size();
    long distancePages =
        Math.min(window.getRefillPageCount(), chunkCount * chunkPages) - passedPageCount;
    return distancePages > Math.max(chunkPages, passedPageCount * MAX_WAIT_NANOS / elapsedNanos);
  }

  boolean isBatchDue() {
    return hasUnrequestedShares() && limit.computeBatchPages() > 0;
  }

  /** Does the work of at most two chunks, whatever the size of the window. */
  @Nullable Batch takeDueBatch(long nowNanos) {
    if (!isBatchDue()) {
      return null;
    }
    if (indexedChunkCount < Math.min(chunkOrder.size(), startedChunkCount + LOOKAHEAD_CHUNKS)) {
      window
          .streamAges(chunkOrder.getInt(indexedChunkCount++))
          .forEach(age -> ages.put(window.getSlot(age), age));
    }
    if (currentChunk.countRemainingShares() == 0) {
      startChunk(chunkOrder.getInt(startedChunkCount++));
    }
    return new Batch(nowNanos);
  }

  private void startChunk(int chunk) {
    var slots = new LongArrayList();
    for (long slot : window.streamAges(chunk).mapToLong(window::getSlot).toArray()) {
      if (isStored.test(slot)) {
        slots.add(slot);
      } else {
        onReadEnded(slot);
        passedPageCount++;
      }
    }
    currentChunk = new Chunk(slots, shuffler);
  }

  void onReadEnded(long slot) {
    ages.remove(slot);
  }

  private boolean hasUnrequestedShares() {
    return startedChunkCount < chunkOrder.size() || currentChunk.countRemainingShares() > 0;
  }
}
