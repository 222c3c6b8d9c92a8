package com.vadelma.vault.migration.reader;

import com.vadelma.vault.crypto.ItemId;

/**
 * The name of a backup extent, which a listing reveals to whoever has the keys.
 *
 * <pre>
 * ItemId.sequence: high bit of the kind | position (46 bits) | low bit of the kind
 * </pre>
 *
 * @param epoch random for each extent; it selects the page key and the share labels
 * @param position that of a full backup's last log entry, of the first log entry of a log segment
 *     or fallback batch, or 0 for pads
 */
record BackupName(int shard, long epoch, long position, Kind kind) {
  private static final int POSITION_BITS = 46;

  /** What an extent holds. The ordinals are stored. */
  enum Kind {
    SEGMENT,
    FULL_BACKUP,

    /**
     * The closing shares of one batch of the log, all at one provider; or a marker, which proves
     * that the log reached the position before its own.
     */
    FALLBACK_BATCH,

    /** The pads of fallback batches. */
    FALLBACK_PADS
  }

  static BackupName fromItemId(ItemId id) {
    long sequence = id.sequence();
    Kind kind = Kind.values()[(int) (sequence >>> (POSITION_BITS + 1) << 1 | (sequence & 1))];
    return new BackupName(id.shard(), id.epoch(), (sequence >>> 1) % (1L << POSITION_BITS), kind);
  }

  ItemId toItemId() {
    long code = kind.ordinal();
    long sequence = (code >>> 1) << (POSITION_BITS + 1) | position << 1 | (code & 1);
    return new ItemId(ItemId.KIND_BACKUP, shard, epoch, sequence);
  }

  boolean isFullBackup() {
    return kind == Kind.FULL_BACKUP;
  }
}
