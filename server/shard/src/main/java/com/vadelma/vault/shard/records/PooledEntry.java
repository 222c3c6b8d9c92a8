package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import org.jspecify.annotations.Nullable;

/**
 * An entry in the shuffle pool.
 *
 * <pre>
 * WAITING  -> READY     its delay ends
 * READY    -> FLUSHING  a page of a flush takes it
 * FLUSHING -> READY     the flush fails
 * any      -> REMOVED   it is replaced, or its relocation to that page is applied
 * </pre>
 */
final class PooledEntry {
  enum State {
    WAITING,
    READY,
    FLUSHING,
    REMOVED
  }

  /** That of the leader whose pool holds it. */
  final long epoch;

  final RecordTag tag;
  final PageEntry entry;

  // Copied from the entry, which saves a cache miss in each lookup.
  final long version;
  final int fragmentIndex;
  final int size;

  final double dueTime;
  long dueTick;
  State state = State.WAITING;
  boolean isUrgent;

  /** Whether the directory names it in a retired page. {@link PoolCopy} reports the end of that. */
  boolean isLive = true;

  /** The retired page that holds its durable copy. */
  long sourceSlot;

  /** Whether an unapplied command moves that copy to a log page. */
  boolean isRewriteProposed;

  // These belong to SourceIndex. The first entry of an extent has no previous one.
  boolean isInSourceIndex;
  @Nullable PooledEntry previousOfExtent;
  @Nullable PooledEntry nextOfExtent;

  PooledEntry(long epoch, RecordTag tag, PageEntry entry, long sourceSlot, double dueTime) {
    this.epoch = epoch;
    this.tag = tag;
    this.entry = entry;
    this.sourceSlot = sourceSlot;
    this.dueTime = dueTime;
    version = entry.version();
    fragmentIndex = entry.fragmentIndex();
    size = entry.getEncodedSize();
  }

  int countFragments(RecordTable records) {
    RecordLocation location = records.findRecord(tag);
    // A staged record has no location yet, so the observer gets a lower bound.
    return location != null && location.version() == version
        ? location.getEntryCount()
        : fragmentIndex + 2;
  }

  Command createRelocation(long slot) {
    return new Command.Relocate(tag, version, fragmentIndex, slot);
  }
}
