package com.vadelma.vault.shard.store.backup;

import java.util.zip.CRC32C;

/**
 * Identifies the last log entry of a batch or marker. It is stored as the id of one more slot,
 * whose shares are random. Labels are authentic, so any one node's listing shows where an extent
 * ends, even if the batch is unreadable. Releases up to 0.3.0 wrote no trailers, and ignore them.
 *
 * <pre>
 * slot id: 0 | 1 | log entries of the extent so far (20 bits) | CRC-32C of the last (low 26 bits)
 * </pre>
 *
 * <p>A position alone would not do: those of an old directory overtake the backup's while its
 * leaders wait or refuse.
 */
record BatchTrailer(long position, long checksum) {
  private static final int COUNT_BITS = 20;
  private static final int CHECKSUM_BITS = 26;

  /** No page id has this bit. */
  static final long MIN_SLOT_ID = 1L << (COUNT_BITS + CHECKSUM_BITS);

  /** A log segment with this many log entries takes no further batch, so the count fits. */
  static final long MAX_SEGMENT_LENGTH = 1L << (COUNT_BITS - 1);

  static BatchTrailer forLogEntry(long position, byte[] logEntry) {
    var checksum = new CRC32C();
    checksum.update(logEntry);
    return new BatchTrailer(position, checksum.getValue() % (1L << CHECKSUM_BITS));
  }

  static BatchTrailer fromSlotId(BackupName extent, long slotId) {
    long logEntryCount = (slotId - MIN_SLOT_ID) >>> CHECKSUM_BITS;
    return new BatchTrailer(extent.position() - 1 + logEntryCount, slotId % (1L << CHECKSUM_BITS));
  }

  long toSlotId(BackupName extent) {
    return MIN_SLOT_ID | (position + 1 - extent.position()) << CHECKSUM_BITS | checksum;
  }
}
