package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.RecordTag;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Remembers why each record was last written, which decides what the time of that write reveals.
 *
 * <p>It is a lossy table of 4 to 8 bytes per record. Each byte has 6 bits of a tag and a cause. An
 * unknown record counts as requested, the cause that reveals most.
 */
public final class WriteCauses {
  public enum Cause {
    /** A store or a cache miss. The time of the write is known up to the shuffle pool's delay. */
    REQUEST,
    /**
     * A read of the page for another reason. No request for the record reveals when it happened.
     */
    UNRELATED_READ
  }

  private static final Cause[] CAUSES = Cause.values();
  private static final int CAUSE_MASK = 3;
  private static final int MIN_CELLS_PER_RECORD = 4;
  private static final int MAX_CELLS = 1 << 28;

  private byte[] cells = new byte[1];

  /** Grows the table for {@code recordCount} records, which forgets all causes. */
  void ensureCapacity(long recordCount) {
    int cellCount = (int) Math.min(MAX_CELLS, MIN_CELLS_PER_RECORD * recordCount);
    if (cellCount > cells.length) {
      cells = new byte[HashCommon.nextPowerOfTwo(cellCount)];
    }
  }

  @SuppressWarnings("EnumOrdinal") // The table is only in memory.
  void setCause(RecordTag tag, Cause cause) {
    cells[computeIndex(tag)] = (byte) (computeFingerprint(tag) | cause.ordinal());
  }

  public Cause getCause(RecordTag tag) {
    int cell = cells[computeIndex(tag)];
    return (cell & ~CAUSE_MASK) == computeFingerprint(tag)
        ? CAUSES[cell & CAUSE_MASK]
        : Cause.REQUEST;
  }

  private int computeIndex(RecordTag tag) {
    return (int) HashCommon.mix(tag.high()) & (cells.length - 1);
  }

  private static int computeFingerprint(RecordTag tag) {
    return (byte) HashCommon.mix(tag.low()) & ~CAUSE_MASK;
  }
}
