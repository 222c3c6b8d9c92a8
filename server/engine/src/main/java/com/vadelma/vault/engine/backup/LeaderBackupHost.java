package com.vadelma.vault.engine.backup;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.backup.BackupHost;
import com.vadelma.vault.storage.backup.BackupTail;
import com.vadelma.vault.storage.backup.Confirmation;
import com.vadelma.vault.storage.backup.FrozenState;
import java.util.concurrent.Executor;

/** Gives the backup one leader's directory and Raft log. */
public final class LeaderBackupHost implements BackupHost {
  private final LeaderContext context;
  private final Proposer proposer;
  private final BackupTail tail;
  private final long term;
  private final Executor snapshotExecutor;
  private boolean hasUnappliedCover;

  public LeaderBackupHost(
      LeaderContext context,
      Proposer proposer,
      BackupTail tail,
      long term,
      Executor snapshotExecutor) {
    this.context = context;
    this.proposer = proposer;
    this.tail = tail;
    this.term = term;
    this.snapshotExecutor = snapshotExecutor;
  }

  @Override
  public BackupTail getTail() {
    return tail;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public ShardSettings getSettings() {
    return context.settings;
  }

  @Override
  public FrozenState captureDirectory() {
    return context.directory.createSnapshot()::writeTo;
  }

  @Override
  public long estimateDirectoryBytes() {
    return context.directory.estimateSnapshotBytes();
  }

  @Override
  public int getOldestKeyGeneration() {
    return context.directory.getOldestKeyGeneration();
  }

  @Override
  public Executor getSnapshotExecutor() {
    return snapshotExecutor;
  }

  @Override
  public void proposeConfirmation(Confirmation confirmation, Runnable onApplied) {
    proposer.enqueueCommand(
        new Command.ConfirmBackup(
            confirmation.position(),
            confirmation.keyGeneration(),
            confirmation.fullBackupPosition()),
        _ -> onApplied.run());
  }

  @Override
  public void proposeCover() {
    if (!hasUnappliedCover) {
      hasUnappliedCover = true;
      proposer.enqueueCommand(new Command.CoverBackup(), _ -> hasUnappliedCover = false);
    }
  }

  @Override
  public void awaitBarrier(Runnable action) {
    proposer.awaitCommit(action);
  }

  @Override
  public void countEvents(Event event, int count) {
    Counter counter =
        switch (event) {
          case FULL_BACKUP -> Counter.FULL_BACKUPS;
          case REPEATED_BATCH -> Counter.BACKUP_FALLBACK_BATCHES;
          case CELL -> Counter.BACKUP_PAGES;
        };
    context.metrics.addCount(counter, count);
  }
}
