package com.vadelma.vault.provider;

import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Selects the free files of one size that the load has not needed for a while. Recycling takes each
 * free file before it is due, so their age alone would never shrink the pool after a peak. Belongs
 * to the {@link Cleaner}.
 */
final class SurplusSegments {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Limits the zeroing of surplus files, which has no deadline and slows group commits. */
  private static final long BYTES_PER_SECOND = 2 << 20;

  /**
   * A node keeps one free file for this many used ones, and recycling erases it. The stored size
   * varies by several percent with the load, and zeroing and unlinking a file delays the disk's
   * syncs by tens of milliseconds.
   */
  private static final int USED_SEGMENTS_PER_SPARE = 8;

  private final SegmentPool pool;
  private final int fileBytes;
  private final int minSpareCount;
  private int surplusCount;
  private long windowEndNanos;
  private long nextUnlinkNanos;

  /** Creates a selector that always leaves {@code minSpareBytes} in files of {@code fileBytes}. */
  SurplusSegments(SegmentPool pool, int fileBytes, int minSpareBytes, long nowNanos) {
    this.pool = pool;
    this.fileBytes = fileBytes;
    minSpareCount = minSpareBytes / fileBytes;
    windowEndNanos = nowNanos;
    nextUnlinkNanos = nowNanos;
  }

  /** Returns a free segment that the caller unlinks. The caller holds the pool's lock. */
  Optional<Segment> claimSegment(long nowNanos) {
    if (nowNanos - windowEndNanos >= 0) {
      windowEndNanos = nowNanos + WINDOW_NANOS;
      long liveBytes =
          pool.listSegments(Segment.State.SEALED, fileBytes).stream()
              .mapToLong(Segment::getLiveBytes)
              .sum();
      int spareCount = minSpareCount + (int) (liveBytes / fileBytes / USED_SEGMENTS_PER_SPARE);
      surplusCount = pool.takeMinFreeCount(fileBytes) - spareCount;
    }
    if (surplusCount <= 0 || nowNanos - nextUnlinkNanos < 0) {
      return Optional.empty();
    }
    surplusCount--;
    nextUnlinkNanos = nowNanos + TimeUnit.SECONDS.toNanos(fileBytes) / BYTES_PER_SECOND;
    return pool.listSegments(Segment.State.FREE, fileBytes).stream()
        .skip(minSpareCount)
        .findFirst();
  }
}
