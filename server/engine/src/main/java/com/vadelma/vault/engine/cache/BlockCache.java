package com.vadelma.vault.engine.cache;

import com.vadelma.vault.common.LinearHashTable;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.CachedBlock.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a replica holds, within one budget. Its contents follow from the requests and the
 * window, and never from buckets.
 *
 * <p>A block is pinned while it is dirty or its step is in the window, so that no miss finds its
 * block in a stash. It then joins an LRU list: as the newest if it was used meanwhile, and
 * otherwise as the oldest, so that a scan does not empty the cache.
 */
public final class BlockCache {
  /** The size of a block's bookkeeping. As a least weight, it bounds the number of blocks. */
  private static final int MIN_WEIGHT = 128;

  /** Holds the window and the dirty blocks of a shard with the least periods. */
  private static final long MIN_CAPACITY_BYTES = 4 << 20;

  /** A cache that has lost much memory evicts this many blocks per call until it fits. */
  private static final int MAX_EVICTIONS_PER_CALL = 2048;

  private LinearHashTable<CachedBlock> blocks = new LinearHashTable<>();

  // Each state has a circular list with a sentinel. The block after the sentinel is the oldest.
  private final CachedBlock awaitedHead = new CachedBlock(-1, 0);
  private final CachedBlock pinnedHead = new CachedBlock(-1, 0);
  private final CachedBlock unpinnedHead = new CachedBlock(-1, 0);

  /** An element of the pinned list. The successor has not been sent the blocks after it. */
  private final CachedBlock streamCursor = new CachedBlock(-1, 0);

  /** An element of the unpinned list. The successor does not know of the uses after it. */
  private final CachedBlock useCursor = new CachedBlock(-1, 0);

  /** The cached blocks that lack each damaged slot. */
  private final Map<SlotId, List<CachedBlock>> incompleteBlocksBySlot = new HashMap<>();

  private long capacityBytes = MIN_CAPACITY_BYTES;
  private long pinnedBytes;
  private long unpinnedBytes;
  private int pinnedCount;
  private int incompleteCount;
  private int streamNumber;

  public BlockCache() {
    linkBlock(useCursor, unpinnedHead);
    linkBlock(streamCursor, pinnedHead);
  }

  /** Returns about the memory that all blocks of the shard would take, reserved ones included. */
  public static long weighShard(ShardDirectory directory) {
    return Math.max(
        Math.max(directory.getLiveBytes(), (long) MIN_WEIGHT * directory.getBlockCount()),
        (long) StoredArray.SHARE_BYTES * directory.getReservedBlockCount());
  }

  public void setCapacityBytes(long byteCount) {
    capacityBytes = Math.max(byteCount, MIN_CAPACITY_BYTES);
    evictBlocks();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns how many more bytes may be pinned; negative after the capacity has fallen. */
  public long getPinnableBytes() {
    return capacityBytes - pinnedBytes;
  }

  /** Returns the number of blocks that are pinned or awaited. */
  public int getPinnedCount() {
    return pinnedCount;
  }

  public @Nullable CachedBlock findBlock(int block) {
    return blocks.findFirst(block);
  }

  /** Records that a request has used {@code cached}. */
  public void markUsed(CachedBlock cached) {
    cached.isReused = true;
    if (cached.state == State.UNPINNED) {
      moveBlock(cached, unpinnedHead.older);
    }
  }

  /** Reserves memory for {@code block}, which must be absent or awaited already. */
  public CachedBlock awaitBlock(int block, int byteCount) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached == null) {
      cached = new CachedBlock(block, Math.max(MIN_WEIGHT, byteCount));
      blocks.addNode(cached);
      linkBlock(cached, awaitedHead.older);
      pinnedBytes += cached.weight;
      pinnedCount++;
      evictBlocks();
    } else if (cached.state != State.AWAITED) {
      throw new IllegalStateException("a block in state " + cached.state + " cannot be awaited");
    }
    return cached;
  }

  /** Pins {@code block} with {@code value}, which the cache keeps, and passes it to its reader. */
  public CachedBlock pinBlock(int block, byte[] value) {
    CachedBlock cached = awaitBlock(block, value.length);
    supplyValue(cached, value);
    return cached;
  }

  private void supplyValue(CachedBlock cached, byte[] value) {
    cached.state = State.PINNED;
    cached.value = value;
    moveBlock(cached, pinnedHead.older);
    CachedBlock.Reader reader = cached.reader;
    if (reader != null) {
      cached.reader = null;
      reader.acceptBlock(cached.readerIndex, value);
    }
  }

  /**
   * Pins {@code block} with a value that was computed with zeros for {@code missingSlots}. A refill
   * or a stream may supply a block that is cached already.
   */
  public void restoreBlock(int block, byte[] value, List<MissingSlotReference> missingSlots) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached != null && cached.state == State.PINNED && cached.missingSlots.isEmpty()) {
      return;
    }
    if (cached == null || cached.state != State.AWAITED) {
      removeBlock(block);
      cached = awaitBlock(block, value.length);
    }
    setMissingSlots(cached, missingSlots);
    supplyValue(cached, value);
  }

  public int getIncompleteCount() {
    return incompleteCount;
  }

  /** Returns the slots that some cached block lacks, in no fixed order. */
  public Set<SlotId> getMissingSlots() {
    return Collections.unmodifiableSet(incompleteBlocksBySlot.keySet());
  }

  /** Returns a copy of the list of the blocks that lack {@code slot}. */
  public List<CachedBlock> listIncompleteBlocks(SlotId slot) {
    return List.copyOf(incompleteBlocksBySlot.getOrDefault(slot, List.of()));
  }

  /** Corrects an incomplete block. It keeps its state, so no miss shows that it lacked a slot. */
  public void replaceValue(
      CachedBlock cached, byte[] value, List<MissingSlotReference> missingSlots) {
    cached.value = value;
    setMissingSlots(cached, missingSlots);
    if (cached.state == State.PINNED) {
      moveBlock(cached, pinnedHead.older);
    }
  }

  private void setMissingSlots(CachedBlock cached, List<MissingSlotReference> missingSlots) {
    if (cached.missingSlots.isEmpty() && missingSlots.isEmpty()) {
      return;
    }
    for (MissingSlotReference reference : cached.missingSlots) {
      incompleteBlocksBySlot.computeIfPresent(
          reference.slot(), (_, list) -> list.remove(cached) && list.isEmpty() ? null : list);
    }
    incompleteCount += (missingSlots.isEmpty() ? 0 : 1) - (cached.missingSlots.isEmpty() ? 0 : 1);
    cached.missingSlots = missingSlots;
    for (MissingSlotReference reference : missingSlots) {
      incompleteBlocksBySlot.computeIfAbsent(reference.slot(), _ -> new ArrayList<>()).add(cached);
    }
  }

  /** Returns the value of {@code block}, which must be pinned. */
  public byte[] getPinnedValue(int block) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached == null || cached.state != State.PINNED || cached.value == null) {
      throw new IllegalStateException(
          "a block that must be pinned is " + (cached == null ? "absent" : cached.state));
    }
    return cached.value;
  }

  public void unpinBlock(int block) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached != null && cached.state == State.PINNED) {
      cached.state = State.UNPINNED;
      pinnedBytes -= cached.weight;
      pinnedCount--;
      unpinnedBytes += cached.weight;
      moveBlock(cached, cached.isReused ? unpinnedHead.older : unpinnedHead);
    }
  }

  public void removeBlock(int block) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached != null) {
      removeBlock(cached);
    }
  }

  private void removeBlock(CachedBlock cached) {
    unlinkBlock(cached);
    if (cached.state == State.UNPINNED) {
      unpinnedBytes -= cached.weight;
    } else {
      pinnedBytes -= cached.weight;
      pinnedCount--;
    }
    setMissingSlots(cached, List.of());
    blocks.removeNode(cached);
  }

  /** Removes the blocks that a stopped leader was reading. */
  public void removeAwaitedBlocks() {
    while (!awaitedHead.newer.equals(awaitedHead)) {
      removeBlock(awaitedHead.newer);
    }
  }

  /** Removes all blocks in constant time. */
  public void clear() {
    blocks = new LinearHashTable<>();
    incompleteBlocksBySlot.clear();
    incompleteCount = 0;
    for (CachedBlock head : List.of(awaitedHead, pinnedHead, unpinnedHead)) {
      head.older = head;
      head.newer = head;
    }
    linkBlock(streamCursor, pinnedHead);
    linkBlock(useCursor, unpinnedHead);
    pinnedBytes = 0;
    unpinnedBytes = 0;
    pinnedCount = 0;
  }

  /** Makes {@link #takeUnsentBlocks} and {@link #takeUsedBlocks} start again. */
  public void markAllUnsent() {
    streamNumber++;
    moveBlock(useCursor, unpinnedHead);
    moveBlock(streamCursor, pinnedHead);
  }

  /**
   * Visits up to {@code maxCount} pinned blocks that are new or corrected since their last visit,
   * and returns whether more remain. {@code visitor} must not change the cache.
   */
  public boolean takeUnsentBlocks(int maxCount, Consumer<CachedBlock> visitor) {
    CachedBlock last = streamCursor;
    for (int count = 0; count < maxCount && !last.newer.equals(pinnedHead); count++) {
      last = last.newer;
      visitor.accept(last);
    }
    moveBlock(streamCursor, last);
    return !streamCursor.newer.equals(pinnedHead);
  }

  /**
   * Visits, in LRU order, those of up to {@code maxCount} unpinned blocks that are complete and
   * were used since their last visit. Returns whether more remain.
   *
   * @param visitor gets a block's value at its first visit, and later null
   */
  public boolean takeUsedBlocks(int maxCount, ObjIntConsumer<byte @Nullable []> visitor) {
    CachedBlock last = useCursor;
    for (int count = 0; count < maxCount && !last.newer.equals(unpinnedHead); count++) {
      last = last.newer;
      if (last.isReused && last.missingSlots.isEmpty()) {
        visitor.accept(last.streamNumber == streamNumber ? null : last.value, last.block);
        last.streamNumber = streamNumber;
      }
    }
    moveBlock(useCursor, last);
    return !useCursor.newer.equals(unpinnedHead);
  }

  /** Repeats a visit of the leader's {@link #takeUsedBlocks}. {@code block} must not be pinned. */
  public void restoreUse(int block, byte @Nullable [] value) {
    if (value != null) {
      removeBlock(block);
      pinBlock(block, value);
      unpinBlock(block);
    }
    CachedBlock cached = blocks.findFirst(block);
    if (cached != null) {
      markUsed(cached);
    }
  }

  private void evictBlocks() {
    for (int count = 0;
        count < MAX_EVICTIONS_PER_CALL
            && unpinnedBytes > 0
            && pinnedBytes + unpinnedBytes > capacityBytes;
        count++) {
      removeBlock(unpinnedHead.newer.equals(useCursor) ? useCursor.newer : unpinnedHead.newer);
    }
  }

  private static void moveBlock(CachedBlock cached, CachedBlock older) {
    if (!cached.equals(older)) {
      unlinkBlock(cached);
      linkBlock(cached, older);
    }
  }

  private static void linkBlock(CachedBlock cached, CachedBlock older) {
    cached.older = older;
    cached.newer = older.newer;
    older.newer.older = cached;
    older.newer = cached;
  }

  private static void unlinkBlock(CachedBlock cached) {
    cached.older.newer = cached.newer;
    cached.newer.older = cached.older;
  }
}
