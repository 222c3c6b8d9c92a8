package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request.Put.Stream;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files and the space budget. Thread-safe. The lock is never held during I/O, so
 * that no stream waits for the disk on behalf of another.
 *
 * <p>A free file is reused before a new one is created, because overwriting existing blocks needs
 * no metadata update, and it erases the deleted shares in them at no extra cost.
 *
 * <p>Files have one of two sizes; see {@link #selectFileBytes}. A stream takes a free file of the
 * other size only when a new one would take space from the reserve.
 */
final class SegmentPool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);

  /**
   * Sizes the reserve, which takes what the shards write beyond their budgets: a job rewrites
   * blocks before it can delete their extents.
   */
  private static final int LIVE_BYTES_PER_RESERVE_BYTE = 16;

  /** Puts in flight do not shrink with the store, so a small node reserves a larger fraction. */
  private static final int SMALL_NODE_LIVE_BYTES_PER_RESERVE_BYTE = 4;

  private static final int SMALL_NODE_RESERVE_SEGMENTS = 16;

  /** Compaction starts at this multiple of the reserve, so that dead bytes never make space low. */
  private static final double COMPACTION_RESERVE_FACTOR = 1.25;

  /** How long a write-back cache keeps a dirty block; the default of Linux. */
  private static final long WRITE_BACK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A free file is recycled first once its garbage has this fraction of the erasure timeout. */
  private static final int ERASURE_TIMEOUTS_PER_DUE_AGE = 4;

  private static final String FULL_MESSAGE = "the disk or capacity_bytes is full; add space";

  private final Disk disk;
  private final StorageSettings settings;
  private final List<Segment> segments;

  /** By file size, the lowest number of free files since {@link #takeMinFreeCount}. */
  private final Int2IntMap minFreeCounts = new Int2IntArrayMap();

  private long nextSequence = 1;
  private long availableBytes;
  private long usableBytes;

  /** The space left for new files, once the active ones have their full size. */
  private long growthBytes;

  /** The total size of the files that are being created. */
  private long pendingFileBytes;

  private volatile int usedSmallFileCount;
  private volatile boolean needsCompaction;
  private volatile boolean isLowOnSpace;
  private volatile long usedBytes;
  private volatile long spareBytes;

  SegmentPool(Disk disk, StorageSettings settings, List<Segment> recovered) {
    this.disk = disk;
    this.settings = settings;
    segments = new ArrayList<>(recovered);
    for (Segment segment : segments) {
      nextSequence = Math.max(nextSequence, Math.max(segment.sequence, segment.fileNumber) + 1);
    }
    refreshSpace();
  }

  boolean isLowOnSpace() {
    return isLowOnSpace;
  }

  /** Returns the bytes of live chunks. */
  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the space beyond the reserve, with the dead bytes that compaction can free. */
  long getSpareBytes() {
    return spareBytes;
  }

  boolean needsCompaction() {
    return needsCompaction;
  }

  synchronized List<Segment> listSegments(Segment.State state) {
    return segments.stream().filter(segment -> segment.state == state).toList();
  }

  synchronized List<Label> listErasureTokens() {
    return segments.stream().flatMap(segment -> segment.listErasureTokens().stream()).toList();
  }

  /** Returns the segments in {@code state} that can be reused as files of {@code fileBytes}. */
  List<Segment> listSegments(Segment.State state, int fileBytes) {
    return listSegments(state).stream()
        .filter(segment -> getRecyclableBytes(segment) == fileBytes)
        .toList();
  }

  /**
   * Returns a new or recycled segment for {@code stream} to fill.
   *
   * @param minFileBytes what the next share needs; it exceeds the usual size only on a small node
   * @param isCompaction whether to take even the last segment, which is kept for freeing space
   * @throws IOException if there is no space
   */
  Segment activateSegment(Stream stream, int minFileBytes, boolean isCompaction, long nowNanos)
      throws IOException {
    refreshSpace();
    int fileBytes = selectFileBytes(stream, minFileBytes);
    long sequence;
    Segment recycled;
    synchronized (this) {
      if (availableBytes < (long) fileBytes + (isCompaction ? 0 : settings.segmentBytes())) {
        throw new IOException(FULL_MESSAGE);
      }
      sequence = nextSequence++;
      recycled = findFreeSegment(fileBytes, minFileBytes, nowNanos).orElse(null);
      if (recycled != null) {
        recycled.activate(stream, sequence, getRecyclableBytes(recycled));
      } else if (growthBytes >= fileBytes) {
        pendingFileBytes += fileBytes;
      } else {
        throw new IOException(FULL_MESSAGE);
      }
      updateBudget();
    }
    if (recycled == null) {
      return createSegment(stream, sequence, fileBytes);
    }
    invalidateSummary(recycled, nowNanos);
    return recycled;
  }

  private int selectFileBytes(Stream stream, int minFileBytes) {
    int usualBytes =
        usedSmallFileCount < settings.smallFileQuota()
            ? settings.getSmallSegmentBytes()
            : settings.getFileBytes(stream);
    return minFileBytes <= usualBytes
        ? usualBytes
        : Math.max(minFileBytes, settings.segmentBytes());
  }

  private Optional<Segment> findFreeSegment(int fileBytes, int minFileBytes, long nowNanos) {
    List<Segment> candidates = listSegments(Segment.State.FREE, fileBytes);
    if (candidates.isEmpty() && growthBytes < fileBytes + computeReserveBytes(usedBytes)) {
      candidates = listSegments(Segment.State.FREE);
    }
    return selectRecycledSegment(
        candidates.stream().filter(segment -> getRecyclableBytes(segment) >= minFileBytes).toList(),
        nowNanos);
  }

  /**
   * Selects the file that was written last, if a write-back cache below the file system may still
   * hold its blocks: overwriting those costs the device nothing; see journal/segment-reuse.md.
   * Otherwise, or if it is due, selects the file with the oldest garbage, so that recycling and not
   * the {@link Cleaner} erases it.
   */
  private Optional<Segment> selectRecycledSegment(List<Segment> candidates, long nowNanos) {
    Optional<Segment> oldest =
        candidates.stream()
            .max(Comparator.comparingLong(segment -> segment.getGarbageAgeNanos(nowNanos)));
    long dueNanos = nowNanos - settings.erasureTimeout().toNanos() / ERASURE_TIMEOUTS_PER_DUE_AGE;
    if (oldest.isPresent() && oldest.get().hasGarbageBefore(dueNanos)) {
      return oldest;
    }
    return candidates.stream()
        .filter(segment -> nowNanos - segment.sealedAtNanos < WRITE_BACK_DELAY_NANOS)
        .min(Comparator.comparingLong(segment -> nowNanos - segment.sealedAtNanos))
        .or(() -> oldest);
  }

  /** Creates a file for which {@code fileBytes} were added to {@link #pendingFileBytes}. */
  private Segment createSegment(Stream stream, long sequence, int fileBytes) throws IOException {
    Segment segment = null;
    try {
      segment = new Segment(sequence, disk.createFileDurably(sequence));
      segment.activate(stream, sequence, fileBytes);
      return segment;
    } finally {
      synchronized (this) {
        pendingFileBytes -= fileBytes;
        if (segment != null) {
          segments.add(segment);
        }
      }
    }
  }

  private static void invalidateSummary(Segment segment, long nowNanos) throws IOException {
    try {
      SegmentSummary.invalidateDurably(segment);
    } catch (IOException e) {
      segment.isDamaged = true;
      segment.seal(nowNanos);
      throw e;
    }
    segment.summaryBytes = 0;
  }

  /**
   * Returns the size at which the file can be reused, or 0. A file that never reached its full size
   * would have to grow again, and a damaged one may lie on bad sectors.
   */
  int getRecyclableBytes(Segment segment) {
    int fileBytes = Math.min(segment.fileBytes, settings.segmentBytes());
    boolean hasFullSize =
        fileBytes == settings.segmentBytes() || fileBytes == settings.getSmallSegmentBytes();
    return hasFullSize && !segment.isDamaged ? fileBytes : 0;
  }

  /** Frees the segments without live chunks and measures the available space again. */
  void refreshSpace() {
    long measuredBytes = measureUsableBytes();
    synchronized (this) {
      usableBytes = measuredBytes;
      updateBudget();
    }
  }

  private void updateBudget() {
    long liveBytes = 0;
    long totalFileBytes = 0;
    long unwrittenBytes = pendingFileBytes;
    long recyclableBytes = 0;
    long reclaimableBytes = 0;
    int smallFileCount = 0;
    var freeCounts = new Int2IntArrayMap();
    for (Segment segment : segments) {
      segment.freeIfEmpty();
      int fileBytes = segment.fileBytes;
      liveBytes += segment.getLiveBytes();
      totalFileBytes += fileBytes;
      if (segment.state != Segment.State.FREE && fileBytes <= settings.getSmallSegmentBytes()) {
        smallFileCount++;
      }
      if (segment.state == Segment.State.ACTIVE) {
        unwrittenBytes += Math.max(0, segment.capacityBytes - fileBytes);
      } else if (segment.state == Segment.State.FREE) {
        recyclableBytes += getRecyclableBytes(segment);
        freeCounts.mergeInt(getRecyclableBytes(segment), 1, Integer::sum);
      } else if (segment.isReadable() && Cleaner.isWorthCompacting(segment)) {
        reclaimableBytes += fileBytes - segment.getLiveBytes();
      }
    }
    for (int fileBytes : settings.listFileSizes()) {
      minFreeCounts.mergeInt(fileBytes, freeCounts.get(fileBytes), Math::min);
    }
    usedSmallFileCount = smallFileCount;
    long freeBytes = Math.min(settings.capacityBytes() - totalFileBytes, usableBytes);
    growthBytes = Math.clamp(freeBytes - unwrittenBytes, 0, Long.MAX_VALUE / 2);
    availableBytes = growthBytes + recyclableBytes;
    publishSpace(liveBytes, reclaimableBytes);
  }

  private void publishSpace(long liveBytes, long reclaimableBytes) {
    long reserveBytes = computeReserveBytes(liveBytes);
    usedBytes = liveBytes;
    spareBytes = Math.max(0, availableBytes + reclaimableBytes - reserveBytes);
    // One segment of hysteresis keeps the state from changing with every file.
    boolean isLow = availableBytes < reserveBytes + (isLowOnSpace ? settings.segmentBytes() : 0);
    needsCompaction = isLow || availableBytes < COMPACTION_RESERVE_FACTOR * reserveBytes;
    if (isLow != isLowOnSpace) {
      isLowOnSpace = isLow;
      LOG.warn(
          "Space is {}: {} MiB left", isLow ? "low" : "sufficient again", availableBytes >> 20);
    }
  }

  /** Includes the segment that is kept for compaction, and the next file of each stream. */
  private long computeReserveBytes(long liveBytes) {
    long smallNodeBytes =
        Math.min(
            liveBytes / SMALL_NODE_LIVE_BYTES_PER_RESERVE_BYTE,
            (long) SMALL_NODE_RESERVE_SEGMENTS * settings.segmentBytes());
    long proportionalBytes = Math.max(smallNodeBytes, liveBytes / LIVE_BYTES_PER_RESERVE_BYTE);
    // PADS and LOW_LEVELS take their files from what DATA and LOG_PADS would write otherwise.
    long nextFileBytes =
        Arrays.stream(Stream.values())
            .filter(stream -> stream != Stream.PADS && stream != Stream.LOW_LEVELS)
            .mapToLong(settings::getFileBytes)
            .sum();
    return Math.max(settings.reserveBytes(), proportionalBytes)
        + settings.segmentBytes()
        + nextFileBytes;
  }

  /** Returns the lowest number of free files of {@code fileBytes} since the previous call. */
  synchronized int takeMinFreeCount(int fileBytes) {
    return minFreeCounts.put(fileBytes, listSegments(Segment.State.FREE, fileBytes).size());
  }

  /** Forgets a segment whose file has been unlinked. */
  synchronized void removeSegment(Segment segment) {
    segments.remove(segment);
  }

  @Override
  public synchronized void close() throws IOException {
    for (Segment segment : segments) {
      segment.file.close();
    }
  }

  private long measureUsableBytes() {
    try {
      return disk.getUsableBytes();
    } catch (IOException e) {
      LOG.warn("Cannot measure the free disk space; check the disk", e);
      return 0;
    }
  }
}
