package com.vadelma.vault.storage.inventory;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.List;
import java.util.function.Consumer;

/** What the inventory needs of a shard's leader and its committed directory. */
public interface InventoryHost {
  /** Runs {@code action} once the leadership has been confirmed after this call. */
  void awaitBarrier(Runnable action);

  /**
   * Returns whether a majority of the shard's members may have restarted since a leader last
   * served. A restored disk equals a crashed one, so only then can the directory be outdated.
   */
  default boolean mayHaveRestarted() {
    return true;
  }

  long getNextExtentCounter();

  /** Returns whether the extent is planned, current, retired or part of the log. */
  boolean isReferenced(long epoch, long counter);

  /** Visits the finished, unreleased arrays. */
  void forEachArray(Consumer<StoredArray> visitor);

  /** Returns the unreleased log extents. */
  List<LogExtent> listLogExtents();

  /** Returns the log extents that have committed batches. */
  default List<RetainedLog> listWrittenLogs() {
    return List.of();
  }

  /** Returns whether an extent has been replaced, and is stored only for its damaged slots. */
  default boolean isSuperseded(long counter) {
    return false;
  }

  /** Returns whether an extent has damaged slots that have returned, and may still be needed. */
  default boolean isKeptForReturnedSlots(long counter) {
    return false;
  }
}
