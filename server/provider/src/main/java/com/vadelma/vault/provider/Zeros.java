package com.vadelma.vault.provider;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes zeros. Thread-safe. */
final class Zeros {
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(MAX_WRITE_BYTES);

  private Zeros() {}

  /** Appends {@code byteCount} zeros to {@code buffer}. */
  static void appendZeros(ByteBuffer buffer, int byteCount) {
    for (int remainingBytes = byteCount; remainingBytes > 0; remainingBytes -= MAX_WRITE_BYTES) {
      buffer.put(ZEROS.slice(0, Math.min(remainingBytes, MAX_WRITE_BYTES)));
    }
  }

  /** Syncs every megabyte, so that group commits do not queue behind a long burst. */
  static void overwriteDurably(Disk.File file, Iterable<Segment.Range> ranges) throws IOException {
    long fileBytes = file.getSize();
    long unsyncedBytes = 0;
    for (Segment.Range range : ranges) {
      long end = Math.min(range.end(), fileBytes);
      for (long position = range.start(); position < end; position += MAX_WRITE_BYTES) {
        int byteCount = (int) Math.min(MAX_WRITE_BYTES, end - position);
        file.writeBulk(ZEROS.slice(0, byteCount), position);
        unsyncedBytes += byteCount;
        if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
          file.sync();
          unsyncedBytes = 0;
        }
      }
    }
    file.sync();
  }
}
