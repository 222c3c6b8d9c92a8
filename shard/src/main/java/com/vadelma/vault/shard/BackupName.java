package com.vadelma.vault.shard;

import com.vadelma.vault.crypto.ItemId;

/**
 * The name of a backup extent, which a listing reveals to whoever has the keys.
 *
 * <pre>
 * ItemId.sequence: position (47 bits) | 1 for a checkpoint, 0 for a log segment (1 bit)
 * </pre>
 *
 * @param epoch random for each extent; it selects the page key and the share labels
 * @param position that of a checkpoint's last entry, or of a log segment's first
 */
record BackupName(int shard, long epoch, long position, boolean isCheckpoint) {
  static BackupName fromItemId(ItemId id) {
    return new BackupName(id.shard(), id.epoch(), id.sequence() >>> 1, (id.sequence() & 1) == 1);
  }

  ItemId toItemId() {
    return new ItemId(ItemId.KIND_BACKUP, shard, epoch, position << 1 | (isCheckpoint ? 1 : 0));
  }
}
