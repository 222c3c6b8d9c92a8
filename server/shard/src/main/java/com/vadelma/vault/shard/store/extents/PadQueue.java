package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One provider's pads by due time. No operation takes time per pad, even if it removes or suspends
 * all pads of an extent.
 */
final class PadQueue {
  /** Orders the values of {@link #activeExtents}. */
  private final DueHeap<ExtentPads> dueOrder = new DueHeap<>();

  private final Long2ObjectMap<ExtentPads> activeExtents = new Long2ObjectOpenHashMap<>();

  /** In the order in which {@link #resumeExtents} tests them. */
  private final Long2ObjectLinkedOpenHashMap<ExtentPads> suspendedExtents =
      new Long2ObjectLinkedOpenHashMap<>();

  private int size;

  private static final class ExtentPads {
    final Extent extent;
    final long extentNumber;
    final DueHeap<PadGroup> groups = new DueHeap<>();
    int padCount;

    /** In {@link #dueOrder}, while the extent is active. */
    int heapHandle;

    ExtentPads(Extent extent) {
      this.extent = extent;
      extentNumber = extent.getNumber();
    }

    void addGroup(PadGroup group) {
      if (group.size() > 0) {
        groups.add(group, group.getDueTime());
        padCount += group.size();
      }
    }

    long takePad(RandomGenerator random) {
      PadGroup group = groups.getFirst();
      long slot = group.takePad(random);
      padCount--;
      if (group.size() > 0) {
        groups.postponeFirst(group.getDueTime());
      } else {
        groups.removeFirst();
      }
      return slot;
    }
  }

  /** Returns the number of pads that are not suspended. */
  int size() {
    return size;
  }

  /** Adds {@code group}, and resumes the other pads of its extent. */
  void addGroup(PadGroup group) {
    ExtentPads pads = detachExtent(group.getExtent());
    pads.addGroup(group);
    activateExtent(pads);
  }

  /** Returns the extent of the pad that is due first, which must exist. */
  Extent getFirstExtent() {
    return dueOrder.getFirst().extent;
  }

  long getFirstExtentNumber() {
    return dueOrder.getFirst().extentNumber;
  }

  /** Removes the pad that is due first and returns its slot. */
  long takePad(RandomGenerator random) {
    ExtentPads pads = dueOrder.getFirst();
    long slot = pads.takePad(random);
    size--;
    if (pads.padCount > 0) {
      dueOrder.postponeFirst(pads.groups.getFirstDueTime());
    } else {
      removeExtent(pads.extent);
    }
    return slot;
  }

  void removeExtent(Extent extent) {
    var _ = detachExtent(extent);
  }

  /** Excludes the pads of {@link #getFirstExtent} until {@link #resumeExtents} accepts it. */
  void suspendFirstExtent() {
    Extent extent = getFirstExtent();
    suspendedExtents.put(extent.getNumber(), detachExtent(extent));
  }

  /** Tests up to {@code maxCount} suspended extents, round-robin, and resumes those that pass. */
  void resumeExtents(int maxCount, Predicate<Extent> condition) {
    for (int count = Math.min(maxCount, suspendedExtents.size()); count > 0; count--) {
      ExtentPads pads = suspendedExtents.getAndMoveToLast(suspendedExtents.firstLongKey());
      if (condition.test(pads.extent)) {
        activateExtent(detachExtent(pads.extent));
      }
    }
  }

  /** Removes and returns the pads of {@code extent}, which may be none. */
  private ExtentPads detachExtent(Extent extent) {
    ExtentPads active = activeExtents.remove(extent.getNumber());
    if (active == null) {
      return Objects.requireNonNullElseGet(
          suspendedExtents.remove(extent.getNumber()), () -> new ExtentPads(extent));
    }
    dueOrder.remove(active.heapHandle);
    size -= active.padCount;
    return active;
  }

  private void activateExtent(ExtentPads pads) {
    if (pads.padCount > 0) {

      activeExtents.put(pads.extent.getNumber(), pads);
      pads.heapHandle = dueOrder.add(pads, pads.groups.getFirstDueTime());
      size += pads.padCount;
    }
  }
}
