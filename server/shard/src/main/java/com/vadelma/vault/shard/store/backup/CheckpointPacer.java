package com.vadelma.vault.shard.store.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.shard.store.extents.Inventory;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides how soon and at what rate a backup checkpoint may be written.
 *
 * <p>A checkpoint cannot be resumed, and older backups stay until one completes. So each aborted
 * one, of this leader or an earlier one, doubles the rate of the next.
 */
final class CheckpointPacer {
  /** Checkpoints take at most a third of the time, and are at least this far apart. */
  private static final long MIN_REWRITE_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final int MAX_DOUBLING_COUNT = 3;

  /** The last complete checkpoint and all that were started since. */
  private final Set<BackupName> checkpoints = new HashSet<>();

  private boolean hasCompletedCheckpoint;
  private boolean isWriting;
  private long startNanos;
  private long nextStartNanos;

  CheckpointPacer(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  boolean canStartCheckpoint(long nowNanos) {
    return !isWriting && nowNanos - nextStartNanos >= 0;
  }

  /** Returns the rate of the checkpoint in progress, as a multiple of the lowest rate. */
  int getRateMultiple() {
    long abortedCount = checkpoints.size() - 2L;
    return 1 << Math.clamp(abortedCount, 0, MAX_DOUBLING_COUNT);
  }

  /** Finds the checkpoints of earlier leaders. */
  void onNodeListed(Inventory.Listing listing) {
    if (!hasCompletedCheckpoint) {
      listing.shareCounts().keySet().stream()
          .filter(id -> id.kind() == ItemId.KIND_BACKUP)
          .map(BackupName::fromItemId)
          .filter(BackupName::isCheckpoint)
          .forEach(checkpoints::add);
    }
  }

  void onCheckpointStarted(BackupName name, long nowNanos) {
    checkpoints.add(name);
    isWriting = true;
    startNanos = nowNanos;
  }

  void onCheckpointFailed(long nowNanos) {
    isWriting = false;
    nextStartNanos = nowNanos + RETRY_DELAY_NANOS;
  }

  void onCheckpointCompleted(BackupName name, long nowNanos) {
    checkpoints.retainAll(Set.of(name));
    hasCompletedCheckpoint = true;
    isWriting = false;
    nextStartNanos = nowNanos + Math.max(MIN_REWRITE_DELAY_NANOS, 2 * (nowNanos - startNanos));
  }
}
