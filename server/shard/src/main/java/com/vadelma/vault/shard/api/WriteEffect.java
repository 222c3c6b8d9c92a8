package com.vadelma.vault.shard.api;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The position of a successful store or delete in the order in which the directory applied its
 * record's writes. A record moves only to shards with higher numbers.
 *
 * <pre>
 * repeated (1) | shard (4) | log clock (8) | sequence (8) | previous version (8)
 * </pre>
 *
 * @param repeated whether an idempotency key supplied the result; the other fields are then 0
 * @param logClock the directory's replicated clock, which no log entry decreases
 * @param sequence the number of writes that the leader had applied before
 * @param previousVersion the version that was replaced or deleted; 0 if the record was absent
 */
public record WriteEffect(
    boolean repeated, int shard, long logClock, long sequence, long previousVersion) {
  public static final int BYTES = 29;
  public static final WriteEffect REPEATED = new WriteEffect(true, 0, 0, 0, 0);

  public static WriteEffect readFrom(ByteBuffer input) {
    return new WriteEffect(
        input.get() != 0, input.getInt(), input.getLong(), input.getLong(), input.getLong());
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTES)
        .put((byte) (repeated ? 1 : 0))
        .putInt(shard)
        .putLong(logClock)
        .putLong(sequence)
        .putLong(previousVersion)
        .array();
  }

  /** Returns a text whose lexicographic order is that of the writes to one record. */
  public String formatPosition() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(shard) + hex.toHexDigits(logClock) + hex.toHexDigits(sequence);
  }
}
