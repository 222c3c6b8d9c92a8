package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.shard.core.LeaderContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the backup's log while it is long and full backups keep failing. Only a full backup frees
 * the log, so a provider that fails them all would otherwise fill the others' disks.
 */
final class BackupLogLimit {
  private static final Logger LOG = LoggerFactory.getLogger(BackupLogLimit.class);

  private static final int MIN_PAGE_COUNT = 8192;
  private static final int MAX_LOG_TO_SNAPSHOT_RATIO = 16;
  private static final int MAX_FAILURE_COUNT = 3;

  private final LeaderContext context;

  /** The consecutive full backups that failed while the log was too long. */
  private int failureCount;

  BackupLogLimit(LeaderContext context) {
    this.context = context;
  }

  /** Returns whether the next failure stops the log, so a new delete might not be answered. */
  boolean isNear() {
    return failureCount >= MAX_FAILURE_COUNT - 1;
  }

  boolean isReached() {
    return failureCount >= MAX_FAILURE_COUNT;
  }

  void onFullBackupFailed(long logPageCount) {
    long snapshotPageCount = context.estimateSnapshotBytes() / context.settings.pageBytes();
    if (logPageCount > MIN_PAGE_COUNT + MAX_LOG_TO_SNAPSHOT_RATIO * snapshotPageCount
        && ++failureCount == MAX_FAILURE_COUNT) {
      LOG.warn(
          "Shard {}: full backups keep failing and the backup's log has {} pages, so writes are"
              + " refused until one completes.",
          context.shard,
          logPageCount);
    }
  }

  void onFullBackupCompleted() {
    failureCount = 0;
  }
}
