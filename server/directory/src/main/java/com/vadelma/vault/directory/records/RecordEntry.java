package com.vadelma.vault.directory.records;

/**
 * A copy of the directory's entry for a record's current version.
 *
 * @param bodyBytes the length that clients see
 * @param blocks in the order of the ciphertext; all but the last are full
 */
public record RecordEntry(
    long version,
    int bodyBytes,
    int ciphertextBytes,
    long saltHigh,
    long saltLow,
    int[] blocks,
    boolean hasIndexEntry) {
  /** Returns whether a split has handed the record over without its unreadable body. */
  public boolean isPlaceholder() {
    return blocks.length == 0;
  }

  @Override
  public String toString() {
    return "RecordEntry[redacted]";
  }
}
