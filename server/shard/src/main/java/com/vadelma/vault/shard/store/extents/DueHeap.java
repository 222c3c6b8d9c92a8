package com.vadelma.vault.shard.store.extents;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A binary heap that orders integer handles, with their keys in an array. The heaps of the JDK and
 * of fastutil read two elements per comparison, and those cache misses took most of the time of
 * drawing a pad.
 */
final class DueHeap<T> {
  private final List<@Nullable T> elementsByHandle = new ArrayList<>();
  private int[] indexesByHandle = new int[1];
  private double[] dueTimes = new double[1];

  /** In heap order, and then those of removed elements. */
  private int[] handles = new int[1];

  private int size;

  T getFirst() {
    return Objects.requireNonNull(elementsByHandle.get(handles[0]));
  }

  double getFirstDueTime() {
    return dueTimes[0];
  }

  /** Returns the handle for {@link #remove}. */
  int add(T element, double dueTime) {
    if (size == handles.length) {
      indexesByHandle = Arrays.copyOf(indexesByHandle, 2 * size);
      dueTimes = Arrays.copyOf(dueTimes, 2 * size);
      handles = Arrays.copyOf(handles, 2 * size);
    }
    if (size == elementsByHandle.size()) {
      elementsByHandle.add(null);
      handles[size] = size;
    }
    int handle = handles[size++];
    elementsByHandle.set(handle, element);
    siftHandle(size - 1, handle, dueTime);
    return handle;
  }

  void postponeFirst(double dueTime) {
    siftHandle(0, handles[0], dueTime);
  }

  void removeFirst() {
    remove(handles[0]);
  }

  /** Removes the element of {@code handle}, which must be present. */
  void remove(int handle) {
    elementsByHandle.set(handle, null);
    if (indexesByHandle[handle] < --size) {
      siftHandle(indexesByHandle[handle], handles[size], dueTimes[size]);
    }
    handles[size] = handle;
  }

  /** Overwrites {@code startIndex} with {@code handle}, and moves that up or down into order. */
  private void siftHandle(int startIndex, int handle, double dueTime) {
    int index = startIndex;
    while (index > 0 && dueTimes[(index - 1) / 2] > dueTime) {
      int parent = (index - 1) / 2;
      setEntry(index, handles[parent], dueTimes[parent]);
      index = parent;
    }
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      child += child + 1 < size && dueTimes[child + 1] < dueTimes[child] ? 1 : 0;
      if (dueTimes[child] >= dueTime) {
        break;
      }
      setEntry(index, handles[child], dueTimes[child]);
      index = child;
    }
    setEntry(index, handle, dueTime);
  }

  private void setEntry(int index, int handle, double dueTime) {
    handles[index] = handle;
    dueTimes[index] = dueTime;
    indexesByHandle[handle] = index;
  }
}
