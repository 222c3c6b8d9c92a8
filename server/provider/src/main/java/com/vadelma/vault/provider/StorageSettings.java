package com.vadelma.vault.provider;

import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.protocol.Request.Put.Stream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * The limits of a storage engine.
 *
 * @param segmentBytes the size of a segment file of a long-lived stream; a multiple of 4,096
 * @param smallFileQuota the number of small files in use below which long-lived streams take small
 *     files too
 * @param capacityBytes the limit on the total size of the segment files
 * @param reserveBytes the least free space below which the node reports low space
 * @param erasureTimeout the time within which a deleted share's bytes are overwritten
 * @param scrubBytesPerSecond the rate at which stored shares are checked
 * @param commitSchedule when the puts of flushes and log pads are committed
 */
public record StorageSettings(
    int segmentBytes,
    int smallFileQuota,
    long capacityBytes,
    long reserveBytes,
    Duration erasureTimeout,
    long scrubBytesPerSecond,
    CommitSchedule commitSchedule) {
  /**
   * The system property with the interval of the {@link CommitSchedule}. It lowers the latency of
   * syncs on a disk that many nodes share, so {@code cluster start} sets it. The default is 0,
   * since on a node's own disk it would only delay flushes; see journal/shared-disk.md.
   */
  private static final String COMMIT_INTERVAL_PROPERTY = "vadelma.commit.interval.millis";

  private static final int MIN_SEGMENT_BYTES = 256 << 10;
  private static final int MAX_SEGMENT_BYTES = 16 << 20;
  private static final int SMALL_SEGMENTS_PER_SEGMENT = 8;

  /**
   * Each stream keeps about two files partly dead or unwritten, so small files save space and
   * rewritten blocks; see journal/segment-reuse.md. The quota bounds their descriptors.
   */
  private static final int SMALL_FILE_QUOTA = 2048;

  private static final int MIN_SEGMENTS_PER_CAPACITY = 64;
  private static final long SCRUB_BYTES_PER_SECOND = 8 << 20;

  public StorageSettings {
    if (segmentBytes <= 0 || segmentBytes % StreamWriter.BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "segmentBytes is " + segmentBytes + ", not a positive multiple of 4096");
    }
  }

  /** Creates settings that commit every put at once, and have no {@code smallFileQuota}. */
  public StorageSettings(
      int segmentBytes,
      long capacityBytes,
      long reserveBytes,
      Duration erasureTimeout,
      long scrubBytesPerSecond) {
    this(
        segmentBytes,
        0,
        capacityBytes,
        reserveBytes,
        erasureTimeout,
        scrubBytesPerSecond,
        CommitSchedule.IMMEDIATE);
  }

  /**
   * Returns the size of a file of {@code stream} beyond {@code smallFileQuota}. The log and the
   * backup keep few live bytes, so small files waste less space on them, and are overwritten within
   * the erasure timeout at lower rates.
   */
  int getFileBytes(Stream stream) {
    return stream == Stream.DATA || stream == Stream.PADS ? segmentBytes : getSmallSegmentBytes();
  }

  int getSmallSegmentBytes() {
    int fractionBytes =
        ChunkFormat.alignUp(segmentBytes / SMALL_SEGMENTS_PER_SEGMENT, StreamWriter.BLOCK_BYTES);
    return Math.min(segmentBytes, Math.max(fractionBytes, MIN_SEGMENT_BYTES));
  }

  /** Returns the distinct results of {@link #getFileBytes}. */
  List<Integer> listFileSizes() {
    return Arrays.stream(Stream.values()).map(this::getFileBytes).distinct().toList();
  }

  static StorageSettings fromConfig(ProviderConfig config) {
    long capacityBytes = config.capacityBytes() == 0 ? Long.MAX_VALUE : config.capacityBytes();
    long segmentBytes = Long.highestOneBit(capacityBytes / MIN_SEGMENTS_PER_CAPACITY);
    return new StorageSettings(
        Math.clamp(segmentBytes, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES),
        segmentBytes < MAX_SEGMENT_BYTES ? 0 : SMALL_FILE_QUOTA,
        capacityBytes,
        config.reserveBytes(),
        Duration.ofSeconds(config.erasureTimeoutSeconds()),
        SCRUB_BYTES_PER_SECOND,
        new CommitSchedule(
            Duration.ofMillis(Long.getLong(COMMIT_INTERVAL_PROPERTY, 0)), config.port()));
  }
}
