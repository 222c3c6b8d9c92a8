package com.vadelma.vault.shard.store.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.shard.store.extents.Inventory;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Decides how soon and at what rate a full backup may be written.
 *
 * <p>A full backup cannot be resumed, and older backups stay until one completes. So each aborted
 * one, of this leader or an earlier one, doubles the rate of the next. While the backup lacks a
 * copy, the rate follows the size of the snapshot, and the pause between full backups is limited.
 */
final class FullBackupPacer {
  /**
   * The least pause after a full backup. The pause is also at least twice its duration, so full
   * backups take at most a third of the time.
   */
  private static final long MIN_REWRITE_DELAY_NANOS = SECONDS.toNanos(2);

  /** Each byte goes to 12 nodes, over the link that rounds use. */
  private static final long MIN_BYTES_PER_SECOND = 750_000;

  /** The time in which a full backup is written while the backup lacks a copy. */
  private static final long REPAIR_SECONDS = 90;

  private static final long MAX_REPAIR_DELAY_NANOS = SECONDS.toNanos(2 * REPAIR_SECONDS);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  static final int MAX_DOUBLING_COUNT = 3;

  /** The last complete full backup and all that were started since. */
  private final Set<BackupName> fullBackups = new HashSet<>();

  private final BooleanSupplier lacksCopy;
  private boolean hasCompletedFullBackup;
  private boolean isWriting;
  private long startNanos;
  private long nextStartNanos;
  private long endNanos;

  /** {@code lacksCopy} tells whether an extent that a recovery needs lacks a copy. */
  FullBackupPacer(long nowNanos, BooleanSupplier lacksCopy) {
    this.lacksCopy = lacksCopy;
    endNanos = nowNanos;
    nextStartNanos = nowNanos;
  }

  boolean canStartFullBackup(long nowNanos) {
    return !isWriting
        && (nowNanos - nextStartNanos >= 0
            || (nowNanos - endNanos >= MAX_REPAIR_DELAY_NANOS && lacksCopy.getAsBoolean()));
  }

  /** Returns the rate of the full backup in progress, which has {@code snapshotBytes}. */
  long getBytesPerSecond(long snapshotBytes) {
    long abortedCount = fullBackups.size() - 2L;
    return Math.max(
        MIN_BYTES_PER_SECOND << Math.clamp(abortedCount, 0, MAX_DOUBLING_COUNT),
        lacksCopy.getAsBoolean() ? snapshotBytes / REPAIR_SECONDS : 0);
  }

  /** Finds the full backups of earlier leaders. */
  void onNodeListed(Inventory.Listing listing) {
    if (!hasCompletedFullBackup) {
      listing.shareCounts().keySet().stream()
          .filter(id -> id.kind() == ItemId.KIND_BACKUP)
          .map(BackupName::fromItemId)
          .filter(BackupName::isFullBackup)
          .forEach(fullBackups::add);
    }
  }

  void onFullBackupStarted(BackupName name, long nowNanos) {
    fullBackups.add(name);
    isWriting = true;
    startNanos = nowNanos;
  }

  void onFullBackupFailed(long nowNanos) {
    isWriting = false;
    endNanos = nowNanos;
    nextStartNanos = nowNanos + RETRY_DELAY_NANOS;
  }

  void onFullBackupCompleted(BackupName name, long nowNanos) {
    fullBackups.retainAll(Set.of(name));
    hasCompletedFullBackup = true;
    isWriting = false;
    endNanos = nowNanos;
    nextStartNanos = nowNanos + Math.max(MIN_REWRITE_DELAY_NANOS, 2 * (nowNanos - startNanos));
  }
}
