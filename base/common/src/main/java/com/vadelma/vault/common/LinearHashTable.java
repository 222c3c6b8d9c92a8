package com.vadelma.vault.common;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A multimap from 64-bit keys to nodes that carry their own key and link. Not thread-safe.
 *
 * <p>It grows by linear hashing: an insertion splits at most two buckets, so none rehashes the
 * table. A lookup visits one bucket and the nodes in it, which are half a node on average.
 */
public final class LinearHashTable<N extends LinearHashTable.Node<N>> {
  private static final int BLOCK_SHIFT = 10;
  private static final int BLOCK_BUCKETS = 1 << BLOCK_SHIFT;
  private static final int MIN_BUCKETS_PER_NODE = 2;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final List<@Nullable Node<?>[]> blocks = new ArrayList<>();
  private int bucketCount = BLOCK_BUCKETS;
  private int size;

  /** An element of at most one table. */
  public abstract static class Node<N extends Node<N>> {
    final long key;
    @Nullable N next;

    protected Node(long key) {
      this.key = key;
    }
  }

  public LinearHashTable() {
    blocks.add(new Node<?>[BLOCK_BUCKETS]);
  }

  public int size() {
    return size;
  }

  /** Returns a node with {@code key}, from which {@link #findNext} reaches the others. */
  public @Nullable N findFirst(long key) {
    return findFrom(getHead(computeBucket(key)), key);
  }

  /** Returns the next node with the key of {@code node}. */
  public @Nullable N findNext(N node) {
    return findFrom(node.next, node.key);
  }

  private @Nullable N findFrom(@Nullable N start, long key) {
    N node = start;
    while (node != null && node.key != key) {
      node = node.next;
    }
    return node;
  }

  /** Adds {@code node}, which must be absent. */
  public void addNode(N node) {
    size++;
    while (bucketCount < MIN_BUCKETS_PER_NODE * size) {
      splitBucket();
    }
    linkNode(node);
  }

  /** Throws IllegalArgumentException if {@code node} is absent. */
  public void removeNode(N node) {
    int bucket = computeBucket(node.key);
    N previous = getHead(bucket);
    if (node.equals(previous)) {
      setHead(bucket, node.next);
    } else {
      while (previous != null && !node.equals(previous.next)) {
        previous = previous.next;
      }
      if (previous == null) {
        throw new IllegalArgumentException("the node to remove is not in the table");
      }
      previous.next = node.next;
    }
    size--;
  }

  /** Never decreases. A node changes its bucket only by moving to one that is being added. */
  public int getBucketCount() {
    return bucketCount;
  }

  public int computeBucket(long key) {
    long product = key * GOLDEN_RATIO;
    int mask = -1 >>> Integer.numberOfLeadingZeros(bucketCount);
    int bucket = (int) (product ^ product >>> Integer.SIZE) & mask;
    return bucket < bucketCount ? bucket : bucket & mask >>> 1;
  }

  /** {@code action} must not change the table. */
  public void forEachInBucket(int bucket, Consumer<N> action) {
    for (N node = getHead(bucket); node != null; node = node.next) {
      action.accept(node);
    }
  }

  private void splitBucket() {
    if (bucketCount % BLOCK_BUCKETS == 0) {
      blocks.add(new Node<?>[BLOCK_BUCKETS]);
    }
    int bucket = bucketCount - Integer.highestOneBit(bucketCount);
    N node = getHead(bucket);
    setHead(bucket, null);
    bucketCount++;
    while (node != null) {
      N next = node.next;
      linkNode(node);
      node = next;
    }
  }

  private void linkNode(N node) {
    int bucket = computeBucket(node.key);
    node.next = getHead(bucket);
    setHead(bucket, node);
  }

  @SuppressWarnings("unchecked") // Only setHead writes a bucket.
  private @Nullable N getHead(int bucket) {
    return (N) blocks.get(bucket >>> BLOCK_SHIFT)[bucket & (BLOCK_BUCKETS - 1)];
  }

  private void setHead(int bucket, @Nullable N node) {
    @Nullable Node<?>[] block = blocks.get(bucket >>> BLOCK_SHIFT);
    block[bucket & (BLOCK_BUCKETS - 1)] = node;
  }
}
