package com.vadelma.vault.shard.store.extents;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A binary heap that keeps its keys in their own array. The heaps of the JDK and of fastutil read
 * two elements per comparison, and those cache misses took most of the time of drawing a pad.
 */
final class DueHeap<T> {
  private final DoubleArrayList dueTimes = new DoubleArrayList();
  private final List<T> elements = new ArrayList<>();

  T getFirst() {
    return elements.getFirst();
  }

  double getFirstDueTime() {
    return dueTimes.getDouble(0);
  }

  void add(T element, double dueTime) {
    elements.add(element);
    dueTimes.add(dueTime);
    siftElement(elements.size() - 1, element, dueTime);
  }

  void postponeFirst(double dueTime) {
    siftElement(0, getFirst(), dueTime);
  }

  /** Removes {@code element}, which must be present. The search starts at the first element. */
  void remove(T element) {
    int index = elements.indexOf(element);
    T last = elements.removeLast();
    double lastDueTime = dueTimes.popDouble();
    if (index < elements.size()) {
      siftElement(index, last, lastDueTime);
    }
  }

  /** Overwrites {@code startIndex} with {@code element}, and moves that up or down into order. */
  private void siftElement(int startIndex, T element, double dueTime) {
    double[] keys = dueTimes.elements();
    int index = startIndex;
    while (index > 0 && keys[(index - 1) / 2] > dueTime) {
      index = moveElement((index - 1) / 2, index);
    }
    for (int child = 2 * index + 1; child < elements.size(); child = 2 * index + 1) {
      child += child + 1 < elements.size() && keys[child + 1] < keys[child] ? 1 : 0;
      if (keys[child] >= dueTime) {
        break;
      }
      index = moveElement(child, index);
    }
    keys[index] = dueTime;
    elements.set(index, element);
  }

  /** Returns {@code sourceIndex}, which is now free. */
  private int moveElement(int sourceIndex, int targetIndex) {
    dueTimes.set(targetIndex, dueTimes.getDouble(sourceIndex));
    elements.set(targetIndex, elements.get(sourceIndex));
    return sourceIndex;
  }
}
