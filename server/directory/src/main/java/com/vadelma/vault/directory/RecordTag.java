package com.vadelma.vault.directory;

/**
 * The 96-bit keyed hash of a record id, which is its key in the directory. Among 600 million
 * records two tags are equal with probability below 3e-12, and the key keeps anyone from searching
 * for them.
 */
public record RecordTag(long high, int low) {
  // equals and hashCode are written out because the generated ones use method handles, which took
  // measurable time on the shard thread.
  @Override
  public boolean equals(Object other) {
    return other instanceof RecordTag tag && high == tag.high && low == tag.low;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(high);
  }

  @Override
  public String toString() {
    return "RecordTag[redacted]";
  }
}
