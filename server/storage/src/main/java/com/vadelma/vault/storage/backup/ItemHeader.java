package com.vadelma.vault.storage.backup;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated start of each item of a segment or full backup. Any one node can so show how
 * far the backup goes, even if no body is readable.
 *
 * <pre>
 * format version (1) | the components in order, with the pads' counter for their name
 * </pre>
 *
 * @param term the Raft term of the writer
 * @param start the point before a batch's first log entry; otherwise equal to {@code end}
 * @param durablePosition the backup was complete up to here before this item was sent
 * @param timeMillis the wall clock before which no log entry after {@code end} was acknowledged, or
 *     {@link #UNKNOWN_TIME_MILLIS}. It only appears in the report of a recovery.
 * @param partCount the items of the batch or full backup; 0 for a marker, which has no body
 * @param pads those of a batch
 */
record ItemHeader(
    long term,
    int keyGeneration,
    LogPosition start,
    LogPosition end,
    long durablePosition,
    long timeMillis,
    int partCount,
    @Nullable PadRange pads) {
  static final int BYTES = 1 + 8 * Long.BYTES + 3 * Integer.BYTES;
  static final long UNKNOWN_TIME_MILLIS = 0;

  private static final byte FORMAT_VERSION = 1;
  private static final int NO_PADS = -1;

  /** The cells from {@code firstCell} on. The batch's length gives their number. */
  record PadRange(BackupName extent, int firstCell) {}

  byte[] toBytes() {
    return ByteBuffer.allocate(BYTES)
        .put(FORMAT_VERSION)
        .putLong(term)
        .putInt(keyGeneration)
        .putLong(start.position())
        .putLong(start.checksum())
        .putLong(end.position())
        .putLong(end.checksum())
        .putLong(durablePosition)
        .putLong(timeMillis)
        .putInt(partCount)
        .putLong(pads == null ? NO_PADS : pads.extent.getCounter())
        .putInt(pads == null ? NO_PADS : pads.firstCell)
        .array();
  }

  static ItemHeader fromBytes(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    byte formatVersion = input.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "backup format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    return new ItemHeader(
        input.getLong(),
        input.getInt(),
        new LogPosition(input.getLong(), input.getLong()),
        new LogPosition(input.getLong(), input.getLong()),
        input.getLong(),
        input.getLong(),
        input.getInt(),
        readPads(input.getLong(), input.getInt()));
  }

  private static @Nullable PadRange readPads(long counter, int firstCell) {
    BackupName extent = counter == NO_PADS ? null : BackupName.fromCounter(0, counter);
    return extent == null ? null : new PadRange(extent, firstCell);
  }
}
