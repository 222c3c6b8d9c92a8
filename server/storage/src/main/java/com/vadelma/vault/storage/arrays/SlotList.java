package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.directory.extents.StoredArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Slots of one provider, in an order that the provider never sees. A slot may occur twice. */
public final class SlotList {
  private final List<StoredArray> arrays;
  private final IntArrayList positions;

  public SlotList(int expectedSize) {
    arrays = new ArrayList<>(expectedSize);
    positions = new IntArrayList(expectedSize);
  }

  public void addSlot(StoredArray array, int position) {
    arrays.add(array);
    positions.add(position);
  }

  public int size() {
    return positions.size();
  }

  public StoredArray getArray(int index) {
    return arrays.get(index);
  }

  public int getPosition(int index) {
    return positions.getInt(index);
  }
}
