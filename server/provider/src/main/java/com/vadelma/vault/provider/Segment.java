package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request.Put.Stream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file, which one stream fills from start to end. Thread-safe.
 *
 * <pre>
 * ACTIVE --full, write failed, or garbage due--&gt; SEALED
 * SEALED --no live chunk left--&gt; FREE
 * SEALED --compaction or erasure starts--&gt; BUSY --it ends--&gt; SEALED
 * FREE --recycled--&gt; ACTIVE
 * FREE --not recycled in time--&gt; BUSY --zeroed--&gt; unlinked
 * </pre>
 *
 * <p>Only its {@link StreamWriter} writes to an active file, and only the {@link Cleaner} to a busy
 * one. A segment leaves SEALED and FREE only under the lock of the {@link SegmentPool}.
 */
final class Segment {
  enum State {
    ACTIVE,
    SEALED,
    BUSY,
    FREE
  }

  /** Bytes {@code start} up to, and excluding, {@code end}. */
  record Range(int start, int end) {}

  /** Dead bytes that have not been overwritten; the oldest died at {@code sinceNanos}. */
  record Garbage(List<Range> ranges, long sinceNanos) {}

  final long fileNumber;
  final Disk.File file;

  volatile State state = State.SEALED;
  volatile Stream stream = Stream.DATA;
  volatile long sequence;
  volatile int fileBytes;

  /** The size up to which the active file is filled. */
  volatile int capacityBytes;

  /** The bytes at the end of the file that belong to its {@link SegmentSummary}; 0 without one. */
  volatile int summaryBytes;

  /** When the segment stopped being active, or was recovered. */
  volatile long sealedAtNanos;

  /**
   * Whether a read, a write or a checksum failed; the intact shares then move, and the file is not
   * reused.
   */
  volatile boolean isDamaged;

  /** The chunks written since the file was last taken into use, dead ones included. */
  private final List<Chunk> chunks = new ArrayList<>();

  private final List<Range> garbage = new ArrayList<>();
  private long garbageSinceNanos;

  /** The garbage that the {@link Cleaner} is overwriting. */
  private @Nullable Garbage garbageUnderErasure;

  private int liveBytes;
  private int unreadableShareCount;

  // An active file's bytes from writeOffset on are left from its previous use.
  private int writeOffset;
  private long staleSinceNanos;

  Segment(long fileNumber, Disk.File file) {
    this.fileNumber = fileNumber;
    this.file = file;
  }

  /** Takes a new or free file into use. */
  synchronized void activate(Stream newStream, long newSequence, int newCapacityBytes) {
    state = State.ACTIVE;
    stream = newStream;
    sequence = newSequence;
    capacityBytes = newCapacityBytes;
    writeOffset = 0;
    staleSinceNanos = takeGarbage().sinceNanos();
  }

  synchronized void seal(long nowNanos) {
    addGarbage(writeOffset, fileBytes, staleSinceNanos);
    sealedAtNanos = nowNanos;
    state = State.SEALED;
  }

  /** Returns whether the file is active, and damaged or holds bytes dead since {@code nanos}. */
  synchronized boolean needsSealing(long nanos) {
    return state == State.ACTIVE
        && (isDamaged
            || hasGarbageBefore(nanos)
            || (writeOffset < fileBytes && staleSinceNanos - nanos <= 0));
  }

  synchronized void freeIfEmpty() {
    if (state == State.SEALED && liveBytes == 0) {
      state = State.FREE;
      chunks.clear();
    }
  }

  synchronized int getWriteOffset() {
    return writeOffset;
  }

  synchronized void advanceWriteOffset(int byteCount) {
    writeOffset += byteCount;
    fileBytes = Math.max(fileBytes, writeOffset);
  }

  synchronized int getLiveBytes() {
    return liveBytes;
  }

  synchronized void addUnreadableShares(int delta) {
    unreadableShareCount += delta;
  }

  /** Returns whether compaction could move all live shares, as far as earlier reads show. */
  synchronized boolean isReadable() {
    return unreadableShareCount == 0;
  }

  synchronized List<Chunk> listChunks() {
    return List.copyOf(chunks);
  }

  synchronized void addChunk(Chunk chunk) {
    chunks.add(chunk);
    liveBytes += chunk.getLength();
  }

  synchronized void markChunkDead(Chunk chunk, long nowNanos) {
    liveBytes -= chunk.getLength();
    addGarbage(chunk.offset, chunk.offset + chunk.getLength(), nowNanos);
  }

  /** Only the thread that deletes shares may call this, for a segment that is not active. */
  synchronized void removeDeadChunks() {
    chunks.removeIf(chunk -> chunk.liveShareCount == 0);
  }

  synchronized void addGarbage(int start, int end, long sinceNanos) {
    if (start < end) {
      if (garbage.isEmpty() || sinceNanos - garbageSinceNanos < 0) {
        garbageSinceNanos = sinceNanos;
      }
      garbage.add(new Range(start, end));
    }
  }

  /** Removes and returns the garbage, which the caller overwrites. */
  synchronized Garbage takeGarbage() {
    var taken = new Garbage(List.copyOf(garbage), garbageSinceNanos);
    garbage.clear();
    return taken;
  }

  /** Like {@link #takeGarbage}, but the garbage counts as unerased until {@link #endErasure}. */
  synchronized Garbage beginErasure() {
    garbageUnderErasure = takeGarbage();
    return garbageUnderErasure;
  }

  synchronized void endErasure(boolean hasSucceeded) {
    if (garbageUnderErasure != null && !hasSucceeded) {
      for (Range range : garbageUnderErasure.ranges()) {
        addGarbage(range.start(), range.end(), garbageUnderErasure.sinceNanos());
      }
    }
    garbageUnderErasure = null;
  }

  /**
   * Returns a token for each set of dead bytes that is overwritten as a whole. Merged sets keep the
   * token of the oldest, so some returned token stays listed until all of these bytes are erased.
   */
  synchronized List<Label> listErasureTokens() {
    var tokens = new ArrayList<Label>();
    if (hasGarbage()) {
      tokens.add(new Label(fileNumber, garbageSinceNanos));
    }
    if (state == State.ACTIVE && writeOffset < fileBytes) {
      tokens.add(new Label(fileNumber, staleSinceNanos));
    }
    if (garbageUnderErasure != null) {
      tokens.add(new Label(fileNumber, garbageUnderErasure.sinceNanos()));
    }
    return tokens;
  }

  synchronized boolean hasGarbage() {
    return !garbage.isEmpty();
  }

  synchronized boolean hasGarbageBefore(long nanos) {
    return hasGarbage() && garbageSinceNanos - nanos <= 0;
  }

  /** Returns the age of the oldest garbage at {@code nowNanos}, or 0 if there is none. */
  synchronized long getGarbageAgeNanos(long nowNanos) {
    return hasGarbage() ? nowNanos - garbageSinceNanos : 0;
  }
}
