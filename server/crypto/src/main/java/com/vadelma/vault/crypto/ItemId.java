package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;

/**
 * The trusted name of a share or an extent, which fills one AES block.
 *
 * <pre>
 * kind (1) | epoch (7) | shard (2) | sequence (6)
 * </pre>
 *
 * @param epoch random, drawn by each leader, so that even a recovered cluster repeats no name
 */
public record ItemId(int kind, int shard, long epoch, long sequence) {
  /** A share of a page of records, or an extent of such shares. */
  public static final int KIND_DATA = 1;

  /** A share of a page of a directory backup, or an extent of such shares. */
  public static final int KIND_BACKUP = 2;

  /** The value that groups a shard's extents at a provider. */
  public static final int KIND_OWNER = 3;

  /** A parity piece in an extent of {@link #KIND_DATA}. */
  public static final int KIND_PARITY = 8;

  public static final int EPOCH_BITS = 56;
  private static final int SEQUENCE_BITS = 48;
  private static final int SHARD_BITS = 16;

  public ItemId {
    if (kind >>> Byte.SIZE != 0
        || shard >>> SHARD_BITS != 0
        || epoch >>> EPOCH_BITS != 0
        || sequence >>> SEQUENCE_BITS != 0) {
      throw new IllegalArgumentException("kind, shard, epoch or sequence exceeds its field");
    }
  }

  /**
   * Returns whether this id can name an extent of {@code expectedShard}. That does not authenticate
   * it: one in 2^23 random ids passes.
   */
  public boolean isExtentOf(int expectedShard) {
    return shard == expectedShard && (kind == KIND_DATA || kind == KIND_BACKUP);
  }

  /** Returns the kind of the extent that holds this share or parity piece. */
  public int getExtentKind() {
    return kind == KIND_PARITY ? KIND_DATA : kind;
  }

  static ItemId fromBytes(byte[] block) {
    var input = ByteBuffer.wrap(block);
    long high = input.getLong();
    long low = input.getLong();
    return new ItemId(
        (int) (high >>> EPOCH_BITS),
        (int) (low >>> SEQUENCE_BITS),
        high & ((1L << EPOCH_BITS) - 1),
        low & ((1L << SEQUENCE_BITS) - 1));
  }

  byte[] toBytes() {
    return toConsecutiveBlocks(1);
  }

  /** Returns the blocks of this id and of the next {@code count - 1} sequences. */
  byte[] toConsecutiveBlocks(int count) {
    if (sequence + count > 1L << SEQUENCE_BITS) {
      throw new IllegalArgumentException("count is " + count + ", so a sequence exceeds its field");
    }
    long high = (long) kind << EPOCH_BITS | epoch;
    long firstLow = (long) shard << SEQUENCE_BITS | sequence;
    var output = ByteBuffer.allocate(count * 2 * Long.BYTES);
    for (int index = 0; index < count; index++) {
      output.putLong(high).putLong(firstLow + index);
    }
    return output.array();
  }
}
