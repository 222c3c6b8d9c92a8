package com.vadelma.vault.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The state that a {@link ReplicatedLog} replicates. */
public interface LogStateMachine {
  /** Returns the single thread on which the log calls every method but {@link #readCheckpoint}. */
  Executor getExecutor();

  /** Applies a committed entry that was appended in {@code term}. Called in log order. */
  void applyLogEntry(long term, byte[] entry);

  /** This member leads in {@code term} and may propose to {@code log}. */
  void startLeading(ReplicatedLog log, long term);

  /** This member no longer leads. May be called when it did not lead. */
  void stopLeading();

  /** May be called from any thread. */
  default WarmState getWarmState() {
    return WarmState.NONE;
  }

  /** Leadership is about to be handed over; the transfer starts when the result completes. */
  default CompletableFuture<?> prepareTransfer() {
    return CompletableFuture.completedFuture(null);
  }

  /** The transfer that {@link #prepareTransfer} announced has succeeded or failed. */
  default void finishTransfer() {}

  /** Captures the applied state quickly. The result is written on another thread, once. */
  Checkpoint captureCheckpoint();

  /**
   * Parses a checkpoint on the calling thread.
   *
   * @return the action that replaces the state, to be run on the executor
   */
  Runnable readCheckpoint(InputStream input) throws IOException;

  /** An immutable view of the state. */
  @FunctionalInterface
  interface Checkpoint {
    void writeTo(OutputStream output) throws IOException;
  }
}
