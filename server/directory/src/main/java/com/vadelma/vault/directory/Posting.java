package com.vadelma.vault.directory;

import java.nio.ByteBuffer;

/**
 * A record in the list of one index key. The order of postings depends only on the records' ids, so
 * it is the same in every shard, and no write, change of leader or split moves a record in it.
 */
public record Posting(int scope, RecordTag tag) implements Comparable<Posting> {
  public static final int BYTES = 16;

  /** Precedes all postings, whose scopes are not negative. */
  public static final Posting START = new Posting(-1, new RecordTag(0, 0));

  public static Posting readFrom(ByteBuffer input) {
    return new Posting(input.getInt(), new RecordTag(input.getLong(), input.getInt()));
  }

  /** Returns a position after all postings of lower scopes, and before those of {@code scope}. */
  public static Posting createLowerBound(int scope) {
    return new Posting(scope - 1, new RecordTag(Long.MAX_VALUE, Integer.MAX_VALUE));
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putInt(scope).putLong(tag.high()).putInt(tag.low()).array();
  }

  @Override
  public int compareTo(Posting other) {
    if (scope != other.scope) {
      return Integer.compare(scope, other.scope);
    }
    int order = Long.compare(tag.high(), other.tag.high());
    return order == 0 ? Integer.compare(tag.low(), other.tag.low()) : order;
  }

  @Override
  public String toString() {
    return "Posting[redacted]";
  }
}
