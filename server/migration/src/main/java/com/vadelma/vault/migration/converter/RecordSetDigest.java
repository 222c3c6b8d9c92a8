package com.vadelma.vault.migration.converter;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Outcome;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * A digest of a set of records that ignores their order: the sum of their SHA-256 digests. It takes
 * constant memory, and detects faults rather than forgeries. Not thread-safe.
 */
final class RecordSetDigest {
  private final MessageDigest sha256;
  private final long[] sums = new long[4];
  private long recordCount;

  RecordSetDigest() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  void addRecord(RecordTag tag, Outcome.Found record) {
    byte[] mediaType = record.mediaType().getText().getBytes(StandardCharsets.UTF_8);
    sha256.update(
        ByteBuffer.allocate(2 * Long.BYTES + 3 * Integer.BYTES)
            .putLong(tag.high())
            .putInt(tag.low())
            .putLong(record.version())
            .putInt(record.id().length)
            .putInt(mediaType.length)
            .array());
    sha256.update(record.id());
    sha256.update(mediaType);
    var digest = ByteBuffer.wrap(sha256.digest(record.body()));
    Arrays.setAll(sums, index -> sums[index] + digest.getLong());
    recordCount++;
  }

  long getRecordCount() {
    return recordCount;
  }

  boolean hasSameRecords(RecordSetDigest other) {
    return recordCount == other.recordCount && Arrays.equals(sums, other.sums);
  }
}
