package com.vadelma.vault.provider;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files and the space budget. Belongs to the writer thread.
 *
 * <p>A free file is reused before a new one is created, because overwriting existing blocks needs
 * no metadata update, and it erases the deleted shares in them at no extra cost.
 */
final class SegmentPool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);

  /**
   * Sizes the reserve, which takes what the shards write beyond their budgets: a sweep rewrites
   * pages before it can delete their extents.
   */
  private static final int LIVE_BYTES_PER_RESERVE_BYTE = 16;

  /** Rounds in flight do not shrink with the store, so a small node reserves a larger fraction. */
  private static final int SMALL_NODE_LIVE_BYTES_PER_RESERVE_BYTE = 4;

  private static final int SMALL_NODE_RESERVE_SEGMENTS = 16;

  /** Compaction starts at this multiple of the reserve, so that dead bytes never make space low. */
  private static final double COMPACTION_RESERVE_FACTOR = 1.25;

  private final Disk disk;
  private final StorageSettings settings;
  private final List<Segment> segments;
  private long nextSequence = 1;
  private long availableBytes;
  private int minFreeCount;
  private boolean needsCompaction;
  private volatile boolean isLowOnSpace;
  private volatile long usedBytes;
  private volatile long spareBytes;

  private @Nullable Segment active;

  // The active file's bytes from writeOffset on are left from its previous use.
  private int writeOffset;
  private long staleSinceNanos;

  SegmentPool(Disk disk, StorageSettings settings, List<Segment> recovered) {
    this.disk = disk;
    this.settings = settings;
    segments = new ArrayList<>(recovered);
    for (Segment segment : segments) {
      nextSequence = Math.max(nextSequence, Math.max(segment.sequence, segment.fileNumber) + 1);
    }
    refreshSpace();
  }

  /** Thread-safe. */
  boolean isLowOnSpace() {
    return isLowOnSpace;
  }

  /** Returns the bytes of live chunks. Thread-safe. */
  long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Returns the space beyond the reserve. Dead bytes do not count until they are freed.
   * Thread-safe.
   */
  long getSpareBytes() {
    return spareBytes;
  }

  boolean needsCompaction() {
    return needsCompaction;
  }

  Stream<Segment> streamSegments(Segment.State state) {
    return segments.stream().filter(segment -> segment.state == state);
  }

  @Nullable Segment getActive() {
    return active;
  }

  int getWriteOffset() {
    return writeOffset;
  }

  /** Returns how many more bytes the active segment takes. */
  int getRemainingBytes() {
    return active == null ? 0 : settings.segmentBytes() - writeOffset;
  }

  void advanceWriteOffset(Segment segment, int byteCount) {
    writeOffset += byteCount;
    segment.fileBytes = Math.max(segment.fileBytes, writeOffset);
  }

  /**
   * Seals the active segment and activates another.
   *
   * @param isCompaction whether to take even the last segment, which is kept for freeing space
   * @throws IOException if there is no space
   */
  void activateNextSegment(boolean isCompaction) throws IOException {
    sealActiveSegment();
    refreshSpace();
    if (availableBytes < (isCompaction ? 1L : 2L) * settings.segmentBytes()) {
      throw new IOException("the disk or capacity_bytes is full; add space");
    }
    long sequence = nextSequence++;
    Optional<Segment> recycled =
        streamSegments(Segment.State.FREE)
            .filter(this::isRecyclable)
            .min(Comparator.comparingLong(segment -> segment.garbageSinceNanos - staleSinceNanos));
    Segment segment;
    if (recycled.isPresent()) {
      segment = recycled.get();
      invalidateSummary(segment);
      staleSinceNanos = segment.garbageSinceNanos;
      segment.garbage.clear();
    } else if (computeGrowthBytes() >= settings.segmentBytes()) {
      segment = new Segment(sequence, disk.createFileDurably(sequence));
      segments.add(segment);
    } else {
      throw new IOException("the disk or capacity_bytes is full; add space");
    }
    segment.sequence = sequence;
    segment.state = Segment.State.ACTIVE;
    active = segment;
    writeOffset = 0;
    refreshSpace();
  }

  private static void invalidateSummary(Segment segment) throws IOException {
    try {
      SegmentSummary.invalidateDurably(segment);
    } catch (IOException e) {
      segment.isDamaged = true;
      throw e;
    }
    segment.summaryBytes = 0;
  }

  void sealActiveSegment() {
    if (active != null) {
      active.addGarbage(writeOffset, active.fileBytes, staleSinceNanos);
      active.state = Segment.State.SEALED;
      active = null;
    }
  }

  /** Seals the active segment if it holds bytes that died before {@code nanos}. */
  void sealIfGarbageBefore(long nanos) {
    if (active != null
        && (active.isDamaged
            || active.hasGarbageBefore(nanos)
            || (writeOffset < active.fileBytes && staleSinceNanos - nanos <= 0))) {
      sealActiveSegment();
    }
  }

  /**
   * Returns whether the file has its full size and no damage. A short one would have to grow again,
   * and a damaged one may lie on bad sectors.
   */
  boolean isRecyclable(Segment segment) {
    return !segment.isDamaged && segment.fileBytes >= settings.segmentBytes();
  }

  /** Frees the segments without live chunks and measures the available space again. */
  void refreshSpace() {
    long liveBytes = 0;
    int freeCount = 0;
    for (Segment segment : segments) {
      if (segment.state == Segment.State.SEALED && segment.liveBytes == 0) {
        segment.state = Segment.State.FREE;
        segment.chunks.clear();
      }
      liveBytes += segment.liveBytes;
      if (segment.state == Segment.State.FREE && isRecyclable(segment)) {
        freeCount++;
      }
    }
    minFreeCount = Math.min(minFreeCount, freeCount);
    long recyclableBytes = (long) freeCount * settings.segmentBytes();
    availableBytes = Math.min(computeGrowthBytes(), Long.MAX_VALUE / 2) + recyclableBytes;
    long reserveBytes = computeReserveBytes(liveBytes);
    usedBytes = liveBytes;
    spareBytes = Math.max(0, availableBytes - reserveBytes);
    // One segment of hysteresis keeps the state from changing with every file.
    boolean isLow = availableBytes < reserveBytes + (isLowOnSpace ? settings.segmentBytes() : 0);
    needsCompaction = isLow || availableBytes < COMPACTION_RESERVE_FACTOR * reserveBytes;
    if (isLow != isLowOnSpace) {
      isLowOnSpace = isLow;
      LOG.warn(
          "Space is {}: {} MiB left", isLow ? "low" : "sufficient again", availableBytes >> 20);
    }
  }

  /** Includes the two segments below which writes are rejected. */
  private long computeReserveBytes(long liveBytes) {
    long smallNodeBytes =
        Math.min(
            liveBytes / SMALL_NODE_LIVE_BYTES_PER_RESERVE_BYTE,
            (long) SMALL_NODE_RESERVE_SEGMENTS * settings.segmentBytes());
    long proportionalBytes = Math.max(smallNodeBytes, liveBytes / LIVE_BYTES_PER_RESERVE_BYTE);
    return Math.max(settings.reserveBytes(), proportionalBytes) + 2L * settings.segmentBytes();
  }

  /** Returns the lowest number of recyclable free files since the previous call. */
  int takeMinFreeCount() {
    int count = minFreeCount;
    minFreeCount = Integer.MAX_VALUE;
    refreshSpace();
    return count;
  }

  /** Forgets a segment whose file has been unlinked. */
  void removeSegment(Segment segment) {
    segments.remove(segment);
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments) {
      segment.file.close();
    }
  }

  /** Returns the space left for new files, once the active segment has grown to its full size. */
  private long computeGrowthBytes() {
    long fileBytes = segments.stream().mapToLong(segment -> segment.fileBytes).sum();
    long reservedBytes =
        active == null ? 0 : Math.max(0, settings.segmentBytes() - active.fileBytes);
    try {
      long freeBytes = Math.min(settings.capacityBytes() - fileBytes, disk.getUsableBytes());
      return Math.max(0, freeBytes - reservedBytes);
    } catch (IOException e) {
      LOG.warn("Cannot measure the free disk space; check the disk", e);
      return 0;
    }
  }
}
