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
   * A page's pads are older than the page, so a shard's sweep rewrites a fixed fraction of the
   * store before it can delete the oldest extents. The reserve must therefore grow with the store.
   */
  private static final int LIVE_BYTES_PER_RESERVE_BYTE = 2;

  private final Disk disk;
  private final StorageSettings settings;
  private final List<Segment> segments;
  private long nextSequence = 1;
  private long availableBytes;
  private int minFreeCount;
  private volatile boolean isLowOnSpace;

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

  /** A short file would have to grow again, and a damaged one may lie on bad sectors. */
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
    long reserveBytes = Math.max(settings.reserveBytes(), liveBytes / LIVE_BYTES_PER_RESERVE_BYTE);
    // One segment of hysteresis keeps the state from changing with every file.
    boolean isLow =
        availableBytes < reserveBytes + (isLowOnSpace ? 3L : 2L) * settings.segmentBytes();
    if (isLow != isLowOnSpace) {
      isLowOnSpace = isLow;
      LOG.warn(
          "Space is {}: {} MiB left", isLow ? "low" : "sufficient again", availableBytes >> 20);
    }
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
    long usedBytes = segments.stream().mapToLong(segment -> segment.fileBytes).sum();
    long reservedBytes =
        active == null ? 0 : Math.max(0, settings.segmentBytes() - active.fileBytes);
    try {
      long freeBytes = Math.min(settings.capacityBytes() - usedBytes, disk.getUsableBytes());
      return Math.max(0, freeBytes - reservedBytes);
    } catch (IOException e) {
      LOG.warn("Cannot measure the free disk space; check the disk", e);
      return 0;
    }
  }
}
