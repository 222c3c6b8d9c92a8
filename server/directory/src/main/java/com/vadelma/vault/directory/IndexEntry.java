package com.vadelma.vault.directory;

import java.util.Arrays;

/**
 * What the directory holds of a record's index keys.
 *
 * @param scope a non-negative keyed hash of the start of the record's id, by which a query skips
 *     the records that its caller cannot read
 * @param keyHashes the keyed hashes of up to {@link #MAX_KEY_COUNT} keys; none is zero
 */
public record IndexEntry(int scope, long[] keyHashes) {
  public static final int MAX_KEY_COUNT = 16;
  public static final IndexEntry NONE = new IndexEntry(0, new long[0]);

  public IndexEntry {
    if (scope < 0
        || keyHashes.length > MAX_KEY_COUNT
        || Arrays.stream(keyHashes).anyMatch(hash -> hash == 0)) {
      throw new IllegalArgumentException(
          "scope must not be negative, and keyHashes must be at most "
              + MAX_KEY_COUNT
              + " numbers other than zero");
    }
  }

  /** Returns the entry with the hashes of {@code paddedHashes} that are not zero. */
  public static IndexEntry fromPaddedHashes(int scope, long[] paddedHashes) {
    return new IndexEntry(scope, Arrays.stream(paddedHashes).filter(hash -> hash != 0).toArray());
  }

  /** Returns {@link #MAX_KEY_COUNT} numbers: the hashes, and then zeros. */
  public long[] padHashes() {
    return Arrays.copyOf(keyHashes, MAX_KEY_COUNT);
  }

  public boolean isEmpty() {
    return keyHashes.length == 0;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IndexEntry entry
        && scope == entry.scope
        && Arrays.equals(keyHashes, entry.keyHashes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(keyHashes);
  }

  @Override
  public String toString() {
    return "IndexEntry[redacted]";
  }
}
