package com.vadelma.vault.engine.damage;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.crypto.PadExpander;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Reads missing slots again on one timer, whether or not a block lacks them. After a large loss it
 * reads a sample, and goes on with each extent that returns a slot. Samples are random, so that the
 * slots return in the end however often the leader changes.
 */
final class SlotRetrier {
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final int MAX_BACKOFF_TICKS = 16;

  /** A read that returns no slot for this long counts as failed, since its nodes may be gone. */
  private static final long READ_TIMEOUT_NANOS = MAX_BACKOFF_TICKS * TICK_NANOS;

  private static final int MAX_EXTENTS_PER_RETRY = 64;
  private static final int MAX_SLOTS_PER_READ = 1024;
  private static final byte[] ZERO_VALUE = new byte[SHARE_BYTES];

  private final LeaderContext context;
  private final ArrayStore arrays;
  private final BooleanSupplier hasRoom;
  private final BiConsumer<SlotId, byte[]> onReturned;
  private final PadExpander expander = new PadExpander();

  /** Each has its own read, since one whose nodes are silent must not delay the others. */
  private final Set<Source> readingSources = new HashSet<>();

  /** The start of each source's first read since any slot last returned. */
  private final Map<Source, Long> retryNanosBySource = new HashMap<>();

  private boolean isStarted;
  private int backoffTicks = 1;
  private int elapsedTicks;

  /** An array, or one provider's part of a log extent. */
  private record Source(long counter, int provider) {}

  /**
   * Nothing is read unless {@code hasRoom} is true. {@code onReturned} gets each slot that has
   * authenticated, and its correction.
   */
  SlotRetrier(
      LeaderContext context,
      ArrayStore arrays,
      BooleanSupplier hasRoom,
      BiConsumer<SlotId, byte[]> onReturned) {
    this.hasRoom = hasRoom;
    this.context = context;
    this.arrays = arrays;
    this.onReturned = onReturned;
  }

  /** Retries at once, and then periodically. {@code onTick} shares the timer. */
  void start(Runnable onTick) {
    isStarted = true;
    retrySlots();
    context.schedulePeriodically(
        TICK_NANOS,
        () -> {
          onTick.run();
          if (++elapsedTicks >= backoffTicks) {
            elapsedTicks = 0;
            backoffTicks = Math.min(2 * backoffTicks, MAX_BACKOFF_TICKS);
            retrySlots();
          }
        });
  }

  void resetBackoff() {
    backoffTicks = 1;
  }

  /** Returns whether every source with a missing slot has been read since a slot last returned. */
  boolean hasRetriedAllSources() {
    return isStarted && listMissingSources().stream().allMatch(this::isRetried);
  }

  private boolean isRetried(Source source) {
    Long retryNanos = retryNanosBySource.get(source);
    return retryNanos != null
        && (!readingSources.contains(source)
            || context.nanoTime() - retryNanos > READ_TIMEOUT_NANOS);
  }

  private List<Source> listMissingSources() {
    return context.directory.getDamage().listExtents().stream()
        .filter(extent -> extent.missingCount() > 0)
        .map(extent -> new Source(extent.counter(), extent.provider()))
        .toList();
  }

  private void retrySlots() {
    var sources = new ArrayList<>(listMissingSources());
    retryNanosBySource.keySet().retainAll(new HashSet<>(sources));
    // A read whose nodes stay silent stands for the retries that it prevents.
    readingSources.forEach(source -> retryNanosBySource.putIfAbsent(source, context.nanoTime()));
    sources.removeIf(readingSources::contains);
    Collections.shuffle(sources, context.random);
    sources.sort(Comparator.comparing(retryNanosBySource::containsKey));
    if (sources.size() > MAX_EXTENTS_PER_RETRY
        && !retryNanosBySource.containsKey(sources.get(MAX_EXTENTS_PER_RETRY))) {
      resetBackoff();
    }
    for (Source source : sources.subList(0, Math.min(sources.size(), MAX_EXTENTS_PER_RETRY))) {
      readingSources.add(source);
      context.execute(() -> readSource(source, new BitSet()));
    }
  }

  /** The directory may still list {@code returnedRanks} as missing. */
  private void readSource(Source source, BitSet returnedRanks) {
    BitSet ranks =
        context
            .directory
            .getDamage()
            .copyRanks(source.counter(), source.provider(), SlotState.MISSING);
    ranks.andNot(returnedRanks);
    if (ranks.isEmpty() || !hasRoom.getAsBoolean()) {
      readingSources.remove(source);
      return;
    }
    retryNanosBySource.putIfAbsent(source, context.nanoTime());
    StoredArray array = context.directory.findArray(source.counter());
    RetainedLog log = context.directory.findRetainedLog(source.counter());
    if (array != null) {
      readArray(source, array, ranks, returnedRanks);
    } else if (log == null) {
      throw new IllegalStateException(
          "extent " + source.counter() + " has a missing slot, but was released");
    } else if (source.provider() == log.extent().closingProvider()) {
      readClosingShares(source, log, ranks);
    } else {
      readArray(source, log.extent().getPadArray(source.provider()), ranks, returnedRanks);
    }
  }

  private void readArray(Source source, StoredArray array, BitSet ranks, BitSet returnedRanks) {
    // The sample is a range of positions, since the low ranks are the live ones.
    int[] ranksByPosition = new Permutations(context).createPermutation(array).computeRanks();
    var slots = new SlotList(MAX_SLOTS_PER_READ);
    int firstPosition = context.random.nextInt(array.slotCount());
    for (int count = 0; count < array.slotCount() && slots.size() < MAX_SLOTS_PER_READ; count++) {
      int position = (firstPosition + count) % array.slotCount();
      if (ranks.get(ranksByPosition[position])) {
        slots.addSlot(array, position);
      }
    }
    int[] selectedRanks = new int[slots.size()];
    Arrays.setAll(selectedRanks, index -> ranksByPosition[slots.getPosition(index)]);
    boolean isSample = slots.size() < ranks.cardinality();
    arrays.readSlots(
        array.provider(),
        slots,
        Priority.BULK,
        (index, buffer, offset) -> {
          returnedRanks.set(selectedRanks[index]);
          acceptValue(
              SlotId.forArray(array, selectedRanks[index]), buffer, offset, array.valueBytes());
        },
        badIndexes -> {
          if (isSample && badIndexes.length < slots.size()) {
            context.execute(() -> readSource(source, returnedRanks));
          } else {
            readingSources.remove(source);
          }
        });
  }

  private void readClosingShares(Source source, RetainedLog log, BitSet cells) {
    arrays.readLogBatches(
        log.extent(),
        log.batchCellCounts(),
        (cell, buffer, offset) -> {
          if (cells.get(cell)) {
            var slot = new SlotId(source.counter(), source.provider(), cell);
            acceptValue(slot, buffer, offset, SHARE_BYTES);
          }
        },
        _ -> readingSources.remove(source));
  }

  private void acceptValue(SlotId slot, byte[] buffer, int offset, int valueBytes) {
    retryNanosBySource.clear();
    byte[] correction = new byte[SHARE_BYTES];
    expander.xorShare(buffer, offset, valueBytes, correction, 0, SHARE_BYTES);
    // A seed of zeros does not stand for a share of zeros.
    expander.xorShare(ZERO_VALUE, 0, valueBytes, correction, 0, SHARE_BYTES);
    onReturned.accept(slot, correction);
  }
}
