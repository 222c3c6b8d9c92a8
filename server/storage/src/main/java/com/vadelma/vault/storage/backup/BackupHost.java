package com.vadelma.vault.storage.backup;

import com.vadelma.vault.common.ShardSettings;
import java.util.concurrent.Executor;

/** What the backup needs of a shard's leader and its applied state. */
public interface BackupHost {
  /** What the backup counts. */
  enum Event {
    FULL_BACKUP,
    /** A batch that repeats the log entries of a late or failed one. */
    REPEATED_BATCH,
    /** 2 KiB of a batch or full backup, before it is split. */
    CELL
  }

  BackupTail getTail();

  long getTerm();

  ShardSettings getSettings();

  /** Freezes the directory, which is at the tail's position. */
  FrozenState captureDirectory();

  long estimateDirectoryBytes();

  /** Returns the oldest key generation of the directory's extents. */
  int getOldestKeyGeneration();

  /** Returns where a directory is serialized, which takes seconds. */
  Executor getSnapshotExecutor();

  /** Commits {@code confirmation}, and runs {@code onApplied} once the tail has it. */
  void proposeConfirmation(Confirmation confirmation, Runnable onApplied);

  /** Commits an entry that changes nothing, and that the tail keeps. */
  void proposeCover();

  /** Runs {@code action} once the leadership has been confirmed after this call. */
  void awaitBarrier(Runnable action);

  default void countEvents(Event event, int count) {}
}
