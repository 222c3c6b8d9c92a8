package com.vadelma.vault.storage.arrays;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;

import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.StoredArray;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A {@link SlotList}, sorted. The arrays of one directory have distinct counters. */
final class SortedArraySlots implements SortedSlots {
  private final StoredArray[] arraysByCallerIndex;

  /** The counter and position of each slot, by the caller's index. */
  private final long[] sortKeys;

  private final int[] callerIndexes;

  SortedArraySlots(int provider, SlotList slots) {
    arraysByCallerIndex = new StoredArray[slots.size()];
    sortKeys = new long[slots.size()];
    callerIndexes = new int[slots.size()];
    boolean isSorted = true;
    for (int index = 0; index < sortKeys.length; index++) {
      StoredArray array = slots.getArray(index);
      int position = slots.getPosition(index);
      if (array.provider() != provider || position < 0 || position >= array.slotCount()) {
        throw new IllegalArgumentException(
            "position %d of %d slots at provider %d is not a slot of provider %d"
                .formatted(position, array.slotCount(), array.provider(), provider));
      }
      arraysByCallerIndex[index] = array;
      sortKeys[index] = ArrayLabels.packIndex(array.name().counter(), position);
      callerIndexes[index] = index;
      isSorted &= index == 0 || sortKeys[index - 1] <= sortKeys[index];
    }
    if (!isSorted) {
      LongArrays.quickSortIndirect(callerIndexes, sortKeys);
    }
  }

  @Override
  public int size() {
    return sortKeys.length;
  }

  @Override
  public int getPosition(int index) {
    return ArrayLabels.getIndex(sortKeys[callerIndexes[index]]);
  }

  @Override
  public int getCallerIndex(int index) {
    return callerIndexes[index];
  }

  @Override
  public int getSlotBytes(int index) {
    return getArray(index).valueBytes() + SlotCipher.OVERHEAD_BYTES;
  }

  private StoredArray getArray(int index) {
    return arraysByCallerIndex[callerIndexes[index]];
  }

  @Override
  public ItemRead createItem(ExtentKeys keys, int startIndex, int endIndex) {
    StoredArray array = getArray(startIndex);
    int itemIndex = getPosition(startIndex) / ITEM_SLOTS;
    var item =
        new ItemRead(
            array.name(),
            array.layout(),
            keys.getCipher(array.provider(), array.name()),
            itemIndex / array.layout().width(),
            itemIndex * ITEM_SLOTS,
            startIndex);
    for (int index = startIndex;
        index < endIndex
            && getPosition(index) / ITEM_SLOTS == itemIndex
            && getArray(index).name().equals(array.name());
        index++) {
      item.addPosition(getPosition(index));
    }
    return item;
  }
}
