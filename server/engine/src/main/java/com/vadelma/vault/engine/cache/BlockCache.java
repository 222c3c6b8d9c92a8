package com.vadelma.vault.engine.cache;

import com.vadelma.vault.common.LinearHashTable;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.CachedBlock.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a leader holds, within one budget. Its contents follow from the requests and the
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

  private final LinearHashTable<CachedBlock> blocks = new LinearHashTable<>();

  /** The sentinel of the circular list of unpinned blocks. The block after it is the oldest. */
  private final CachedBlock listHead = new CachedBlock(-1, 0);

  /** The cached blocks that lack each damaged slot. */
  private final Map<SlotId, List<CachedBlock>> incompleteBlocksBySlot = new HashMap<>();

  private long capacityBytes = MIN_CAPACITY_BYTES;
  private long pinnedBytes;
  private long unpinnedBytes;
  private int pinnedCount;

  /** Returns about the memory that all blocks of the shard would take. */
  public static long weighShard(ShardDirectory directory) {
    return Math.max(directory.getLiveBytes(), (long) MIN_WEIGHT * directory.getBlockCount());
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
      unlinkBlock(cached);
      linkBlock(cached, listHead.older);
    }
  }

  /** Reserves memory for {@code block}, which must be absent or awaited already. */
  public CachedBlock awaitBlock(int block, int byteCount) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached == null) {
      cached = new CachedBlock(block, Math.max(MIN_WEIGHT, byteCount));
      blocks.addNode(cached);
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
    CachedBlock.Reader reader = cached.reader;
    if (reader != null) {
      cached.reader = null;
      reader.acceptBlock(cached.readerIndex, value);
    }
  }

  /** Like {@link #pinBlock}, for a value that was computed with zeros for {@code missingSlots}. */
  public void restoreBlock(int block, byte[] value, List<MissingSlotReference> missingSlots) {
    CachedBlock cached = awaitBlock(block, value.length);
    setMissingSlots(cached, missingSlots);
    supplyValue(cached, value);
  }

  public boolean hasIncompleteBlocks() {
    return !incompleteBlocksBySlot.isEmpty();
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
  }

  private void setMissingSlots(CachedBlock cached, List<MissingSlotReference> missingSlots) {
    if (cached.missingSlots.isEmpty() && missingSlots.isEmpty()) {
      return;
    }
    for (MissingSlotReference reference : cached.missingSlots) {
      incompleteBlocksBySlot.computeIfPresent(
          reference.slot(), (_, list) -> list.remove(cached) && list.isEmpty() ? null : list);
    }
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
      linkBlock(cached, cached.isReused ? listHead.older : listHead);
    }
  }

  public void removeBlock(int block) {
    CachedBlock cached = blocks.findFirst(block);
    if (cached != null) {
      removeBlock(cached);
    }
  }

  private void removeBlock(CachedBlock cached) {
    if (cached.state == State.UNPINNED) {
      unlinkBlock(cached);
      unpinnedBytes -= cached.weight;
    } else {
      pinnedBytes -= cached.weight;
      pinnedCount--;
    }
    setMissingSlots(cached, List.of());
    blocks.removeNode(cached);
  }

  private void evictBlocks() {
    for (int count = 0;
        count < MAX_EVICTIONS_PER_CALL
            && unpinnedBytes > 0
            && pinnedBytes + unpinnedBytes > capacityBytes;
        count++) {
      removeBlock(listHead.newer);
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
