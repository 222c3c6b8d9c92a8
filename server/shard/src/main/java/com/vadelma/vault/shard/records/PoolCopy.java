package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live entries of retired pages that one replica has in memory, by page. On a leader they share
 * their bodies with the shuffle pool; a successor receives them from its leader. Each is removed
 * when the applied state no longer names it. Used on the shard thread only.
 *
 * <p>A stream queues one partition at a time, and the entries that are added to partitions that it
 * has passed. If the queue overflows, it starts again at the first partition.
 */
public final class PoolCopy {
  /**
   * Bounds the time in which one hash table grows or is queued. A prime spreads small extents too.
   */
  private static final int PARTITION_COUNT = 251;

  static final int MAX_QUEUED_ENTRIES = 1 << 16;

  private List<Long2ObjectMap<Node>> partitions = createPartitions();
  private Queue<Node> unsentNodes = new ArrayDeque<>();
  private int queuedPartitionCount;
  private long coveredSlot = Slots.NONE;

  /** An entry that is live in the page {@code sourceSlot}. */
  public record Entry(RecordTag tag, PageEntry body, long sourceSlot) {
    public boolean isLive(RecordTable records) {
      return records.findEntrySlot(tag, body.version(), body.fragmentIndex()) == sourceSlot;
    }
  }

  /**
   * One entry in the list of its page. A removal, which every relocation causes, reads only this
   * object.
   */
  private static final class Node {
    private final long version;
    private final int fragmentIndex;

    /** Null once it is removed. */
    private @Nullable Entry entry;

    private @Nullable Node next;

    Node(Entry entry, @Nullable Node next) {
      this.entry = entry;
      this.next = next;
      version = entry.body().version();
      fragmentIndex = entry.body().fragmentIndex();
    }

    /** A version is unique within a page. */
    boolean hasKey(long otherVersion, int otherFragmentIndex) {
      return version == otherVersion && fragmentIndex == otherFragmentIndex;
    }
  }

  private static List<Long2ObjectMap<Node>> createPartitions() {
    return Stream.<Long2ObjectMap<Node>>generate(Long2ObjectOpenHashMap::new)
        .limit(PARTITION_COUNT)
        .toList();
  }

  /** Scans the whole copy, for checkers. */
  public Stream<Entry> streamEntries() {
    return partitions.stream()
        .flatMap(partition -> partition.keySet().longStream().mapToObj(this::listEntries))
        .flatMap(List::stream);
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
    for (Node node = getPartition(slot).get(slot); node != null; node = node.next) {
      entries.add(node.entry);
    }
    return entries;
  }

  @Nullable PageEntry findEntry(long slot, RecordTag tag, long version, int fragmentIndex) {
    Node node = findNode(getPartition(slot).get(slot), version, fragmentIndex);
    Entry entry = node == null ? null : node.entry;
    return entry != null && entry.tag().equals(tag) ? entry.body() : null;
  }

  private static @Nullable Node findNode(@Nullable Node head, long version, int fragmentIndex) {
    Node node = head;
    while (node != null && !node.hasKey(version, fragmentIndex)) {
      node = node.next;
    }
    return node;
  }

  /** Adds an entry that is live in the applied state, unless it is present. */
  void addEntry(Entry entry) {
    long slot = entry.sourceSlot();
    var node = new Node(entry, getPartition(slot).get(slot));
    if (findNode(node.next, node.version, node.fragmentIndex) != null) {
      return;
    }
    getPartition(slot).put(slot, node);
    if (unsentNodes.size() >= MAX_QUEUED_ENTRIES) {
      restartStream();
    } else if (getPartitionIndex(slot) < queuedPartitionCount) {
      unsentNodes.add(node);
    }
  }

  @Nullable Entry removeEntry(long slot, long version, int fragmentIndex) {
    Long2ObjectMap<Node> partition = getPartition(slot);
    Node previous = null;
    Node node = partition.get(slot);
    while (node != null && !node.hasKey(version, fragmentIndex)) {
      previous = node;
      node = node.next;
    }
    if (node == null) {
      return null;
    }
    if (previous != null) {
      previous.next = node.next;
    } else if (node.next != null) {
      partition.put(slot, node.next);
    } else {
      partition.remove(slot);
    }
    Entry removed = node.entry;
    node.entry = null;
    return removed;
  }

  /** Marks all entries as unsent, in constant time. */
  void restartStream() {
    unsentNodes = new ArrayDeque<>();
    queuedPartitionCount = 0;
  }

  /**
   * Adds unsent entries to {@code output}, until it has {@code maxEntries} or {@code maxBytes}.
   * Returns whether any may be left.
   */
  boolean takeUnsentEntries(int maxEntries, int maxBytes, List<Entry> output) {
    for (int byteCount = 0; output.size() < maxEntries && byteCount < maxBytes; ) {
      Node node = unsentNodes.poll();
      if (node == null && queuedPartitionCount == PARTITION_COUNT) {
        return false;
      }
      if (node == null) {
        queueNextPartition();
      } else if (node.entry != null) {
        output.add(node.entry);
        byteCount += node.entry.body().getEncodedSize();
      }
    }
    return true;
  }

  private void queueNextPartition() {
    for (Node head : partitions.get(queuedPartitionCount++).values()) {
      for (Node node = head; node != null; node = node.next) {
        unsentNodes.add(node);
      }
    }
  }

  /** Removes everything, in constant time. */
  void clear() {
    partitions = createPartitions();
    coveredSlot = Slots.NONE;
    restartStream();
  }

  private static int getPartitionIndex(long slot) {
    return Math.floorMod(slot, PARTITION_COUNT);
  }

  private Long2ObjectMap<Node> getPartition(long slot) {
    return partitions.get(getPartitionIndex(slot));
  }
}
