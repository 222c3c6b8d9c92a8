package com.vadelma.vault.storage.backup;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/**
 * A point in the sequence of the log entries that are backed up.
 *
 * @param position counts those entries, from 1
 * @param checksum covers all of them. A position alone would not do: that of an outdated directory
 *     rises with each of its leaders, and can overtake the backup's.
 */
record LogPosition(long position, long checksum) {
  static final LogPosition ORIGIN = new LogPosition(0, 0);

  LogPosition addEntry(byte[] entry) {
    var crc = new CRC32C();
    crc.update(entry);
    return new LogPosition(position + 1, HashCommon.murmurHash3(checksum + 1) + crc.getValue());
  }
}
