package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.LostFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Passes the callbacks of one Ratis server to a {@link StateMachineDriver}. Thread-safe. */
public final class RatisStateMachine extends BaseStateMachine {
  /** What an entry costs in replay time and index memory besides its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final CompletableFuture<Message> EMPTY_REPLY =
      CompletableFuture.completedFuture(Message.EMPTY);

  /** A failed fsync of the log, whose content is then unknown, even if the disk was only full. */
  static final class LogSyncException extends IOException {
    private static final long serialVersionUID = 1;

    LogSyncException(Throwable cause) {
      super("fsync failed: " + cause, cause);
    }
  }

  private final StateMachineDriver driver;
  private final Runnable leaderReadyListener;
  private final Runnable logFailureListener;
  private final AtomicLong appliedBytes = new AtomicLong();
  private final AtomicReference<@Nullable Throwable> logFailure = new AtomicReference<>();
  private final LogDirectorySync directorySync;
  private volatile @Nullable SnapshotInfo checkpoint;
  private volatile @Nullable TermIndex lastPurgedEntry;
  private volatile long syncingIndex = -1;

  RatisStateMachine(
      StateMachineDriver driver,
      LogDirectorySync directorySync,
      @Nullable TermIndex checkpointEntry,
      Runnable leaderReadyListener,
      Runnable logFailureListener) {
    this.logFailureListener = logFailureListener;
    this.driver = driver;
    this.directorySync = directorySync;
    this.leaderReadyListener = leaderReadyListener;
    lastPurgedEntry = checkpointEntry;
    if (checkpointEntry != null) {
      setCheckpointEntry(checkpointEntry);
      setLastAppliedTermIndex(checkpointEntry);
    }
  }

  void setCheckpointEntry(TermIndex entry) {
    checkpoint = new FileListSnapshotInfo(List.of(), entry.getTerm(), entry.getIndex());
  }

  /** Returns the last entry of the latest purge, or else that of the initial checkpoint. */
  @Nullable TermIndex getLastPurgedEntry() {
    return lastPurgedEntry;
  }

  void setLastPurgedEntry(@Nullable TermIndex entry) {
    lastPurgedEntry = entry;
  }

  /** Returns the volume of the entries applied since this server started. */
  long getAppliedBytes() {
    return appliedBytes.get();
  }

  /** Returns the first failure of a write or sync of the log. */
  @Nullable Throwable getLogFailure() {
    return logFailure.get();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return checkpoint;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    driver.submitEntry(entry);
    appliedBytes.addAndGet(entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return EMPTY_REPLY;
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    driver.submitEntry(
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(configuration)
            .build());
  }

  @Override
  public void notifyLeaderReady() {
    leaderReadyListener.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    driver.stopLeading();
  }

  /** Ratis calls this on the log's writer thread, just before it syncs up to {@code index}. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    syncingIndex = index;
    try {
      directorySync.syncChanges();
      return CompletableFuture.completedFuture(null);
    } catch (IOException | UncheckedIOException | LostFileException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    directorySync.startTruncation(index);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    logFailureListener.run();
    // Treats a failure at the index being synced as a failed fsync. Ratis syncs in the task that
    // writes the last entry of a batch.
    boolean isSyncFailure = failedEntry != null && failedEntry.getIndex() == syncingIndex;
    logFailure.compareAndSet(null, isSyncFailure ? new LogSyncException(cause) : cause);
  }
}
