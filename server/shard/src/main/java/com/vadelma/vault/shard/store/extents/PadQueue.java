package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One provider's pads by due time. Each operation takes logarithmic time, also if it removes or
 * suspends all pads of an extent.
 */
final class PadQueue {
  /** Orders the values of {@link #activeExtents}. */
  private final NavigableSet<ExtentPads> dueOrder = new TreeSet<>(PadQueue::compareDueTimes);

  private final Long2ObjectMap<ExtentPads> activeExtents = new Long2ObjectOpenHashMap<>();

  /** In the order in which {@link #resumeExtents} tests them. */
  private final Long2ObjectLinkedOpenHashMap<ExtentPads> suspendedExtents =
      new Long2ObjectLinkedOpenHashMap<>();

  private int size;

  private static final class ExtentPads {
    final Extent extent;
    final Queue<PadGroup> groups =
        new PriorityQueue<>(Comparator.comparingDouble(PadGroup::getDueTime));
    int padCount;

    /** That of the first group. It must not change while the extent is active. */
    double dueTime;

    ExtentPads(Extent extent) {
      this.extent = extent;
    }

    void addGroup(PadGroup group) {
      if (group.size() > 0) {
        groups.add(group);
        padCount += group.size();
      }
    }

    long takePad(RandomGenerator random) {
      PadGroup group = groups.remove();
      padCount -= group.size();
      long slot = group.takePad(random);
      addGroup(group);
      return slot;
    }
  }

  private static int compareDueTimes(ExtentPads first, ExtentPads second) {
    int order = Double.compare(first.dueTime, second.dueTime);
    return order != 0 ? order : Long.compare(first.extent.getNumber(), second.extent.getNumber());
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
    return dueOrder.first().extent;
  }

  /** Removes the pad that is due first and returns its slot. */
  long takePad(RandomGenerator random) {
    ExtentPads pads = detachExtent(getFirstExtent());
    long slot = pads.takePad(random);
    activateExtent(pads);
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
    dueOrder.remove(active);
    size -= active.padCount;
    return active;
  }

  private void activateExtent(ExtentPads pads) {
    if (pads.padCount > 0) {
      pads.dueTime = pads.groups.element().getDueTime();
      activeExtents.put(pads.extent.getNumber(), pads);
      dueOrder.add(pads);
      size += pads.padCount;
    }
  }
}
