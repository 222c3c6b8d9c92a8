package com.vadelma.vault.simulation;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the checkers know of one provider's part of an extent whose name has committed. */
final class ExtentState {
  /** An item's index is its stripe, or its batch's first cell, times this, plus its column. */
  static final int INDEXES_PER_STRIPE = 8;

  final ExtentName name;
  final int provider;

  /** 0 for the closing shares of a log extent. */
  final int slotCount;

  /** The ranks that committed rounds have selected. */
  final BitSet selectedRanks = new BitSet();

  /** By item index, the first 8 bytes of the item, which are part of a slot's tag. */
  final Map<Integer, Long> fingerprints = new HashMap<>();

  /** The nodes whose listings have lacked an item of the finished array. */
  final BitSet lackingNodeIds = new BitSet();

  /**
   * The slots that a get may select, as stripe and slot within the item. A reconstruction reads the
   * same slot of all columns.
   */
  private final BitSet readableSlots = new BitSet();

  private final Map<Integer, BitSet> acknowledgedItemsByNodeId = new HashMap<>();
  private int @Nullable [] positions;

  /** Whether it is a planned job's input, or a log extent that has had a batch. */
  boolean isReadableWhole;

  boolean isDeleted;

  ExtentState(ExtentName name, int provider, int slotCount) {
    this.name = name;
    this.provider = provider;
    this.slotCount = slotCount;
  }

  BitSet getAcknowledgedItems(int nodeId) {
    return acknowledgedItemsByNodeId.computeIfAbsent(nodeId, _ -> new BitSet());
  }

  /** Returns whether the node of {@code column} has acknowledged that column of every stripe. */
  boolean isColumnAcknowledged(Layout layout, int column) {
    BitSet items = getAcknowledgedItems(layout.nodeIds().get(column));
    int offset = layout.width() > 1 ? column : 0;
    return IntStream.range(0, slotCount / (StoredArray.ITEM_SLOTS * layout.width()))
        .allMatch(stripe -> items.get(stripe * INDEXES_PER_STRIPE + offset));
  }

  boolean isListedAsLost(Layout layout) {
    return layout.nodeIds().stream().filter(id -> !lackingNodeIds.get(id)).count() < layout.width();
  }

  void selectRank(Keyring keyring, Layout layout, int rank) {
    allowRead(keyring, layout, rank);
    selectedRanks.set(rank);
  }

  void allowRead(Keyring keyring, Layout layout, int rank) {
    if (positions == null) {
      positions =
          Permutation.forArray(
                  keyring,
                  SeedCluster.SHARD,
                  provider,
                  name.epoch(),
                  name.counter(),
                  name.keyGeneration(),
                  slotCount)
              .computePositions();
    }
    int stripe = positions[rank] / (StoredArray.ITEM_SLOTS * layout.width());
    readableSlots.set(stripe * StoredArray.ITEM_SLOTS + positions[rank] % StoredArray.ITEM_SLOTS);
  }

  boolean mayRead(int itemIndex, int mask) {
    int firstSlot = itemIndex / INDEXES_PER_STRIPE * StoredArray.ITEM_SLOTS;
    for (int bits = mask; bits != 0 && !isReadableWhole; bits &= bits - 1) {
      if (!readableSlots.get(firstSlot + Integer.numberOfTrailingZeros(bits))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public String toString() {
    return name + " at provider " + provider;
  }
}
