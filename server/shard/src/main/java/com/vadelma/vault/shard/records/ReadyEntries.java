package com.vadelma.vault.shard.records;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries that may be packed into a page, indexed by age and by size. */
final class ReadyEntries<T> {
  /** Oldest first. A node that best fit has taken stays until it is the first. */
  private final ArrayDeque<Node<T>> nodesByAge = new ArrayDeque<>();

  /** For each size, the newest node of a ring in which the oldest follows it. */
  private final List<@Nullable Node<T>> ringsBySize = new ArrayList<>();

  private final BitSet presentSizes = new BitSet();
  private long totalBytes;

  private static final class Node<T> {
    final int size;
    Node<T> nextOfSize = this;

    /** Null once it has been taken. */
    @Nullable T entry;

    Node(T entry, int size) {
      this.entry = entry;
      this.size = size;
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  @Nullable T findOldest() {
    return nodesByAge.isEmpty() ? null : nodesByAge.element().entry;
  }

  void addEntry(T entry, int size) {
    var node = new Node<>(entry, size);
    while (ringsBySize.size() <= size) {
      ringsBySize.add(null);
    }
    Node<T> previous = ringsBySize.set(size, node);
    if (previous != null) {
      node.nextOfSize = previous.nextOfSize;
      previous.nextOfSize = node;
    }
    nodesByAge.add(node);
    presentSizes.set(size);
    totalBytes += size;
  }

  @Nullable T pollOldest() {
    return nodesByAge.isEmpty() ? null : removeOldestOfSize(nodesByAge.element().size);
  }

  /** Removes the oldest of the largest entries of at most {@code maxSize} bytes. */
  @Nullable T pollBestFit(int maxSize) {
    int size = presentSizes.previousSetBit(maxSize);
    return size < 0 ? null : removeOldestOfSize(size);
  }

  private T removeOldestOfSize(int size) {
    Node<T> newest = Objects.requireNonNull(ringsBySize.get(size));
    Node<T> oldest = newest.nextOfSize;
    newest.nextOfSize = oldest.nextOfSize;
    if (oldest.equals(newest)) {
      ringsBySize.set(size, null);
      presentSizes.clear(size);
    }
    T entry = Objects.requireNonNull(oldest.entry);
    oldest.entry = null;
    while (!nodesByAge.isEmpty() && nodesByAge.element().entry == null) {
      nodesByAge.remove();
    }
    totalBytes -= size;
    return entry;
  }
}
