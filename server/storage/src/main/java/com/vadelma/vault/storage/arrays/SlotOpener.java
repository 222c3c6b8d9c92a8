package com.vadelma.vault.storage.arrays;

import static com.vadelma.vault.crypto.SlotCipher.MAX_BATCH_SIZE;

import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the slots of one reply, copied or rebuilt, and authenticates them in batches. The caller
 * ends each reply with {@link #flushSlots}.
 */
final class SlotOpener {
  private static final int MAX_SLOT_BYTES = StoredArray.SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;

  private final StorageMetrics metrics;
  private final byte[] sealedSlots = new byte[MAX_BATCH_SIZE * MAX_SLOT_BYTES];
  private final byte[] values = new byte[MAX_BATCH_SIZE * StoredArray.SHARE_BYTES];
  private final byte[][] sourceSlots = new byte[Layout.MAX_WIDTH][MAX_SLOT_BYTES];
  private final byte[] sum = new byte[MAX_SLOT_BYTES];
  private final Int2ObjectMap<byte[]> coefficientCache = new Int2ObjectOpenHashMap<>();

  // By index in the batch. A rebuilt slot has no source node.
  private final ItemRead[] items = new ItemRead[MAX_BATCH_SIZE];
  private final int[] slots = new int[MAX_BATCH_SIZE];
  private final @Nullable StorageNode[] sourceNodes = new StorageNode[MAX_BATCH_SIZE];

  private int count;

  SlotOpener(StorageMetrics metrics) {
    this.metrics = metrics;
  }

  /** Adds the pending slots of a part whose column stores its item. */
  void addStoredSlots(ChunkRead chunk, NodeGet get, int part) {
    ItemRead item = get.getItem(part);
    for (int pending = item.pendingSlots; pending != 0; pending &= pending - 1) {
      int slot = Integer.numberOfTrailingZeros(pending);
      get.copySlot(part, slot, sealedSlots, addSlot(chunk, item, slot, get.node));
    }
  }

  /** Adds the pending slots of {@code item}, rebuilt from its pieces in {@code sourceColumns}. */
  void addRebuiltSlots(ChunkRead chunk, ItemRead item, int sourceColumns) {
    var pieces = Objects.requireNonNull(item.pieces);
    byte[] coefficients = getCoefficients(item.layout.width(), sourceColumns, item.getOwnColumn());
    int slotBytes = chunk.getSlotBytes();
    for (int pending = item.pendingSlots; pending != 0; pending &= pending - 1) {
      int slot = Integer.numberOfTrailingZeros(pending);

      int index = 0;
      for (int remaining = sourceColumns; remaining != 0; remaining &= remaining - 1) {
        var source = Objects.requireNonNull(pieces[Integer.numberOfTrailingZeros(remaining)]);
        source.get().copySlot(source.partIndex(), slot, sourceSlots[index++], 0);
      }
      StripeParity.combineColumns(coefficients, sourceSlots, sum, slotBytes);
      System.arraycopy(sum, 0, sealedSlots, addSlot(chunk, item, slot, null), slotBytes);
    }
  }

  private byte[] getCoefficients(int width, int sourceColumns, int targetColumn) {
    // The width is the number of source columns, so the key need not contain it.
    return coefficientCache.computeIfAbsent(
        sourceColumns << Byte.SIZE | targetColumn,
        _ -> StripeParity.computeCoefficients(width, sourceColumns, targetColumn));
  }

  /** Returns the offset in {@link #sealedSlots} to which the caller copies the slot. */
  @SuppressWarnings("ReferenceEquality") // ExtentKeys returns one instance per key.
  private int addSlot(ChunkRead chunk, ItemRead item, int slot, @Nullable StorageNode sourceNode) {
    if (count == MAX_BATCH_SIZE || (count > 0 && items[0].cipher != item.cipher)) {
      flushSlots(chunk);
    }
    items[count] = item;
    slots[count] = slot;
    sourceNodes[count] = sourceNode;
    item.cipher.setSlotId(count, item.name.epoch(), item.name.counter(), item.firstPosition + slot);
    return count++ * chunk.getSlotBytes();
  }

  void eraseValues() {
    Arrays.fill(values, (byte) 0);
  }

  /** Passes the authentic values to {@code chunk}. */
  void flushSlots(ChunkRead chunk) {
    if (count == 0) {
      return;
    }
    int batchSize = count;
    count = 0;
    int valueBytes = chunk.getSlotBytes() - SlotCipher.OVERHEAD_BYTES;
    int authenticMask = items[0].cipher.openSlots(batchSize, sealedSlots, values, valueBytes);
    for (int index = 0; index < batchSize; index++) {
      StorageNode sourceNode = sourceNodes[index];
      if ((authenticMask & 1 << index) != 0) {
        chunk.acceptValue(items[index], slots[index], values, index * valueBytes);
      } else if (sourceNode != null) {
        metrics.recordBadShare(sourceNode.getMember().name());
      }
    }
    // The items would keep their replies and a retired key reachable.
    Arrays.fill(items, 0, batchSize, null);
  }
}
