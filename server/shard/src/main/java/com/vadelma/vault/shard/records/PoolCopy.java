package com.vadelma.vault.shard.records;

import com.vadelma.vault.common.LinearHashTable;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live entries of retired pages that one replica has in memory, by page. On a leader they share
 * their bodies with the shuffle pool; a successor receives them from its leader. Each is removed
 * when the applied state no longer names it. Used on the shard thread only.
 *
 * <p>It is also the index of a leader's shuffle pool, which therefore needs no lookup in the
 * directory to learn that an entry is dead.
 *
 * <p>A stream passes over the buckets of the hash table, and queues the entries that are added to
 * buckets that it has passed. If the queue overflows, it starts again at the first bucket.
 */
public final class PoolCopy {
  static final int MAX_QUEUED_ENTRIES = 1 << 16;

  /** Bounds the work of one update on a table that has become sparse. */
  private static final int MAX_BUCKETS_PER_UPDATE = 1 << 14;

  private static final int ALL_BUCKETS = Integer.MAX_VALUE;

  private LinearHashTable<Node> nodes = new LinearHashTable<>();
  private Queue<Node> unsentNodes = new ArrayDeque<>();

  /** {@link #ALL_BUCKETS} once the stream has passed the last one. */
  private int queuedBucketCount;

  private long coveredSlot = Slots.NONE;
  private ObjLongConsumer<PooledEntry> moveListener = (_, _) -> {};

  /** An entry that is live in the page {@code sourceSlot}. */
  public record Entry(RecordTag tag, PageEntry body, long sourceSlot) {
    public boolean isLive(RecordTable records) {
      return records.findEntrySlot(tag, body.version(), body.fragmentIndex()) == sourceSlot;
    }
  }

  /** One entry, by its page. A removal, which every relocation causes, reads only this object. */
  static final class Node extends LinearHashTable.Node<Node> {
    private final long version;
    private final int fragmentIndex;

    /** Null once it is removed. */
    private @Nullable Entry entry;

    /** Null until the entry has entered a shuffle pool, which may be an earlier leader's. */
    @Nullable PooledEntry pooled;

    private Node(Entry entry) {
      super(entry.sourceSlot());
      this.entry = entry;
      version = entry.body().version();
      fragmentIndex = entry.body().fragmentIndex();
    }

    /** A version is unique within a page. */
    private boolean hasKey(long otherVersion, int otherFragmentIndex) {
      return version == otherVersion && fragmentIndex == otherFragmentIndex;
    }
  }

  /** Scans the whole copy, for checkers. */
  public Stream<Entry> streamEntries() {
    Stream.Builder<Entry> entries = Stream.builder();
    for (int bucket = 0; bucket < nodes.getBucketCount(); bucket++) {
      nodes.forEachInBucket(bucket, node -> entries.add(node.entry));
    }
    return entries.build();
  }

  /**
   * Returns the page of the window up to which no live entry is missing, or {@link Slots#NONE}. It
   * depends on which reads have ended, and not on which pages are live.
   */
  public long getCoveredSlot() {
    return coveredSlot;
  }

  void setCoveredSlot(long slot) {
    coveredSlot = slot;
  }

  List<Entry> listEntries(long slot) {
    var entries = new ArrayList<Entry>();
    for (Node node = nodes.findFirst(slot); node != null; node = nodes.findNext(node)) {
      entries.add(node.entry);
    }
    return entries;
  }

  @Nullable PageEntry findEntry(long slot, RecordTag tag, long version, int fragmentIndex) {
    Node node = findNode(slot, version, fragmentIndex);
    Entry entry = node == null ? null : node.entry;
    return entry != null && entry.tag().equals(tag) ? entry.body() : null;
  }

  private @Nullable Node findNode(long slot, long version, int fragmentIndex) {
    Node node = nodes.findFirst(slot);
    while (node != null && !node.hasKey(version, fragmentIndex)) {
      node = nodes.findNext(node);
    }
    return node;
  }

  /** See {@link LinearHashTable#prefetchKey}. */
  void prefetchPage(long slot) {
    nodes.prefetchKey(slot);
  }

  /**
   * Adds an entry that is live in the applied state, unless it is present, and returns its node.
   */
  Node addEntry(Entry entry) {
    long slot = entry.sourceSlot();
    var node = new Node(entry);
    Node present = findNode(slot, node.version, node.fragmentIndex);
    if (present != null) {
      return present;
    }
    nodes.addNode(node);
    if (unsentNodes.size() >= MAX_QUEUED_ENTRIES) {
      restartStream();
    } else if (nodes.computeBucket(slot) < queuedBucketCount) {
      unsentNodes.add(node);
    }
    return node;
  }

  /**
   * Sets who is told, until {@link #clear}, of each pooled entry that leaves its page, and of its
   * new slot.
   */
  void setMoveListener(ObjLongConsumer<PooledEntry> listener) {
    moveListener = listener;
  }

  /** Follows {@code records}, which tells it of each entry that leaves its page. */
  void followRemovals(RecordTable records, PageTable pages) {
    records.setRemovalListener(
        new RecordTable.RemovalListener() {
          @Override
          public void prefetchRemoval(long slot) {
            prefetchPage(slot);
          }

          // A log page is retired at once, so an entry that moves to one stays in the pool.
          @Override
          public void onEntryRemoved(long slot, long version, int fragmentIndex, long newSlot) {
            boolean staysInPool =
                newSlot != Slots.NONE && pages.getExtentOf(newSlot).getFormat().isLog();
            removeEntry(slot, version, fragmentIndex, staysInPool ? newSlot : Slots.NONE);
          }
        });
  }

  /** Removes an entry, if present, and adds it to the page {@code newSlot} unless that is none. */
  void removeEntry(long slot, long version, int fragmentIndex, long newSlot) {
    Node node = findNode(slot, version, fragmentIndex);
    if (node == null) {
      return;
    }
    nodes.removeNode(node);
    Entry entry = Objects.requireNonNull(node.entry);
    PooledEntry pooled = node.pooled;
    node.entry = null;
    node.pooled = null;
    if (newSlot != Slots.NONE) {
      addEntry(new Entry(entry.tag(), entry.body(), newSlot)).pooled = pooled;
    }
    if (pooled != null) {
      moveListener.accept(pooled, newSlot);
    }
  }

  /** Marks all entries as unsent, in constant time. */
  void restartStream() {
    unsentNodes = new ArrayDeque<>();
    queuedBucketCount = 0;
  }

  /**
   * Adds unsent entries to {@code output}, until it has {@code maxEntries} or {@code maxBytes}.
   * Returns whether any may be left.
   */
  boolean takeUnsentEntries(int maxEntries, int maxBytes, List<Entry> output) {
    int firstBucket = queuedBucketCount;
    for (int byteCount = 0; output.size() < maxEntries && byteCount < maxBytes; ) {
      Node node = unsentNodes.poll();
      if (node == null && queuedBucketCount == ALL_BUCKETS) {
        return false;
      }
      if (node == null && queuedBucketCount - firstBucket >= MAX_BUCKETS_PER_UPDATE) {
        return true;
      }
      if (node == null) {
        queueNextBucket();
      } else if (node.entry != null) {
        output.add(node.entry);
        byteCount += node.entry.body().getEncodedSize();
      }
    }
    return true;
  }

  private void queueNextBucket() {
    nodes.forEachInBucket(queuedBucketCount++, unsentNodes::add);
    if (queuedBucketCount == nodes.getBucketCount()) {
      queuedBucketCount = ALL_BUCKETS;
    }
  }

  /** Removes everything, in constant time. */
  void clear() {
    nodes = new LinearHashTable<>();
    coveredSlot = Slots.NONE;
    moveListener = (_, _) -> {};
    restartStream();
  }
}
