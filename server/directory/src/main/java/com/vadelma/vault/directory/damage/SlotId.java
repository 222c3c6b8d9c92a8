package com.vadelma.vault.directory.damage;

import com.vadelma.vault.directory.extents.StoredArray;
import java.util.Comparator;

/**
 * Identifies a slot for ever, unlike an address, whose handle is used again.
 *
 * @param counter that of the name of its array or log extent
 * @param rank in a log extent, the cell
 */
public record SlotId(long counter, int provider, int rank) implements Comparable<SlotId> {
  private static final Comparator<SlotId> ORDER =
      Comparator.comparingLong(SlotId::counter)
          .thenComparingInt(SlotId::provider)
          .thenComparingInt(SlotId::rank);

  public static SlotId forArray(StoredArray array, int rank) {
    return new SlotId(array.name().counter(), array.provider(), rank);
  }

  @Override
  public int compareTo(SlotId other) {
    return ORDER.compare(this, other);
  }
}
