package com.vadelma.vault.engine.damage;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.crypto.PadExpander;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.damage.DamagedSlot;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Reads all missing slots again on one timer, whether or not a block lacks them. */
final class SlotRetrier {
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final int MAX_BACKOFF_TICKS = 16;
  private static final byte[] ZERO_VALUE = new byte[SHARE_BYTES];

  private final LeaderContext context;
  private final ArrayStore arrays;
  private final BiConsumer<SlotId, byte[]> onReturned;
  private final PadExpander expander = new PadExpander();

  /** Each has its own read, since one whose nodes are silent must not delay the others. */
  private final Set<Source> readingSources = new HashSet<>();

  private int backoffTicks = 1;
  private int elapsedTicks;

  /** An array, or one provider's part of a log extent. */
  private record Source(long counter, int provider) {}

  /** {@code onReturned} gets each slot that has authenticated, and its correction. */
  SlotRetrier(LeaderContext context, ArrayStore arrays, BiConsumer<SlotId, byte[]> onReturned) {
    this.context = context;
    this.arrays = arrays;
    this.onReturned = onReturned;
  }

  /** Retries at once, and then periodically. {@code onTick} shares the timer. */
  void start(Runnable onTick) {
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

  private void retrySlots() {
    Map<Source, List<SlotId>> slotsBySource = new LinkedHashMap<>();
    for (DamagedSlot damaged : context.directory.listDamagedSlots()) {
      if (damaged.state() == DamagedSlot.State.MISSING) {
        var source = new Source(damaged.slot().counter(), damaged.slot().provider());
        slotsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(damaged.slot());
      }
    }
    slotsBySource.keySet().removeAll(readingSources);
    slotsBySource.forEach(this::readSource);
  }

  private void readSource(Source source, List<SlotId> slots) {
    StoredArray array = context.directory.findArray(source.counter());
    RetainedLog log = context.directory.findRetainedLog(source.counter());
    if (array != null) {
      readArray(source, array, slots);
    } else if (log == null) {
      throw new IllegalStateException(
          "extent " + source.counter() + " has a missing slot, but was released");
    } else if (source.provider() == log.extent().closingProvider()) {
      readClosingShares(source, log, Set.copyOf(slots));
    } else {
      readArray(source, log.extent().getPadArray(source.provider()), slots);
    }
    readingSources.add(source);
  }

  private void readArray(Source source, StoredArray array, List<SlotId> slots) {
    Permutation permutation = new Permutations(context).createPermutation(array);
    var positions = new SlotList(slots.size());
    slots.forEach(slot -> positions.addSlot(array, permutation.getPosition(slot.rank())));
    arrays.readSlots(
        array.provider(),
        positions,
        Priority.BULK,
        (index, buffer, offset) ->
            acceptValue(slots.get(index), buffer, offset, array.valueBytes()),
        _ -> readingSources.remove(source));
  }

  private void readClosingShares(Source source, RetainedLog log, Set<SlotId> slots) {
    arrays.readLogBatches(
        log.extent(),
        log.batchCellCounts(),
        (cell, buffer, offset) -> {
          var slot = new SlotId(source.counter(), source.provider(), cell);
          if (slots.contains(slot)) {
            acceptValue(slot, buffer, offset, SHARE_BYTES);
          }
        },
        _ -> readingSources.remove(source));
  }

  private void acceptValue(SlotId slot, byte[] buffer, int offset, int valueBytes) {
    byte[] correction = new byte[SHARE_BYTES];
    expander.xorShare(buffer, offset, valueBytes, correction, 0, SHARE_BYTES);
    // A seed of zeros does not stand for a share of zeros.
    expander.xorShare(ZERO_VALUE, 0, valueBytes, correction, 0, SHARE_BYTES);
    onReturned.accept(slot, correction);
  }
}
