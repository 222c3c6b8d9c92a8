package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.consensus.ratis.CheckpointFile.Header;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Runs a {@link LogStateMachine} on its executor. It outlives the Ratis servers of its member, and
 * skips the entries that a reopened server delivers again. Thread-safe.
 */
public final class StateMachineDriver {
  private static final int MAX_QUEUED_ENTRY_COUNT = 256;
  private static final long EXPECTED_TRANSFER_MILLIS = 1000;

  /** The applied state, and the entries that it covers. */
  record Capture(Header header, Checkpoint checkpoint) {}

  private final LogStateMachine stateMachine;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_ENTRY_COUNT);
  private volatile long submittedIndex = -1;
  private volatile long submittedTerm;
  private volatile boolean isClosed;
  private volatile boolean expectsTransfer;
  private volatile boolean isProbePending;

  // Used by pollProgress only.
  private long observedAppliedIndex = -1;

  // Written only on the executor. Creating a TermIndex there would at times scan Ratis's table of
  // interned ones, for tens of milliseconds.
  private volatile long appliedIndex = MemberState.NO_ENTRY.getIndex();
  private long appliedTerm = MemberState.NO_ENTRY.getTerm();
  private LogEntryProto appliedConfiguration = LogEntryProto.getDefaultInstance();

  public StateMachineDriver(LogStateMachine stateMachine, Consumer<Throwable> fatalErrorHandler) {
    this.stateMachine = stateMachine;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  public WarmState getWarmState() {
    return stateMachine.getWarmState();
  }

  /**
   * Sets whether an election would be followed by a transfer to a warm member. The state machine
   * then starts to lead only if that transfer takes long, so that requests wait for the warm
   * member.
   */
  public void setExpectsTransfer(boolean isExpected) {
    expectsTransfer = isExpected;
  }

  public long getSubmittedIndex() {
    return submittedIndex;
  }

  /** Returns the last entry that was queued for the state machine. Call while Ratis is closed. */
  public TermIndex getSubmittedEntry() {
    return TermIndex.valueOf(submittedTerm, submittedIndex);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Returns whether the executor has run the last probe task, or applied an entry since the last
   * call. A long queue that advances is therefore no stall. Call from one thread.
   */
  boolean pollProgress() {
    long index = appliedIndex;
    boolean hasApplied = index != observedAppliedIndex;
    observedAppliedIndex = index;
    if (isProbePending) {
      return hasApplied;
    }
    isProbePending = true;
    submitTask(() -> isProbePending = false);
    return true;
  }

  /** Queues a committed entry, and blocks while the queue is full. Call in log order. */
  void submitEntry(LogEntryProto entry) {
    if (entry.getIndex() <= submittedIndex && entry.getTerm() > submittedTerm && !isClosed) {
      close();
      fatalErrorHandler.accept(
          new IllegalStateException(
              "log entry %d of term %d replaces an entry that is applied; restart this gateway"
                  .formatted(entry.getIndex(), entry.getTerm())));
    }
    if (entry.getIndex() <= submittedIndex || !acquirePermit()) {
      return;
    }
    submittedTerm = entry.getTerm();
    submittedIndex = entry.getIndex();
    submitTask(
        () -> {
          queuePermits.release();
          if (entry.hasConfigurationEntry()) {
            appliedConfiguration = entry;
          } else {
            stateMachine.applyLogEntry(
                entry.getTerm(), entry.getStateMachineLogEntry().getLogData().toByteArray());
          }
          appliedTerm = entry.getTerm();
          appliedIndex = entry.getIndex();
        });
  }

  /** Replaces the state with the verified checkpoint in {@code file}, unless the state is newer. */
  public void loadCheckpoint(Path file, Header header) throws IOException {
    if (header.lastEntry().compareTo(getSubmittedEntry()) <= 0) {
      return;
    }
    Runnable replaceState;
    try (InputStream input = CheckpointFile.openData(file)) {
      replaceState = stateMachine.readCheckpoint(input);
    }
    submittedTerm = header.lastEntry().getTerm();
    submittedIndex = header.lastEntry().getIndex();
    submitTask(
        () -> {
          replaceState.run();
          appliedConfiguration = header.configuration();
          appliedTerm = header.lastEntry().getTerm();
          appliedIndex = header.lastEntry().getIndex();
        });
  }

  CompletableFuture<Capture> captureCheckpoint() {
    var capture = new CompletableFuture<Capture>();
    submitTask(
        () ->
            capture.complete(
                new Capture(
                    new Header(TermIndex.valueOf(appliedTerm, appliedIndex), appliedConfiguration),
                    stateMachine.captureCheckpoint())));
    return capture;
  }

  /**
   * Tells the state machine to lead if {@code isStillLeading} holds on the executor. A step-down
   * may have been queued first.
   */
  void startLeading(ReplicatedLog log, long term, BooleanSupplier isStillLeading) {
    Executor executor =
        expectsTransfer
            ? CompletableFuture.delayedExecutor(
                EXPECTED_TRANSFER_MILLIS, TimeUnit.MILLISECONDS, this::submitTask)
            : this::submitTask;
    executor.execute(
        () -> {
          if (isStillLeading.getAsBoolean()) {
            stateMachine.startLeading(log, term);
          }
        });
  }

  /**
   * Runs {@code transfer} on another thread, after the state machine's preparation and {@code
   * flush}, or after {@code deadline} if that completes first.
   */
  <T> CompletableFuture<T> runTransfer(
      Supplier<CompletableFuture<Boolean>> flush,
      CompletableFuture<Boolean> deadline,
      Supplier<CompletableFuture<T>> transfer) {
    return CompletableFuture.supplyAsync(stateMachine::prepareTransfer, this::submitTask)
        .thenCompose(prepared -> prepared)
        .thenCompose(_ -> flush.get())
        .applyToEither(deadline, isFlushed -> isFlushed)
        .thenComposeAsync(_ -> transfer.get(), Thread::startVirtualThread)
        .whenComplete((_, _) -> submitTask(stateMachine::finishTransfer));
  }

  void stopLeading() {
    submitTask(stateMachine::stopLeading);
  }

  /** Releases a blocked {@link #submitEntry}. No entry is applied afterwards. */
  public void close() {
    isClosed = true;
  }

  private boolean acquirePermit() {
    try {
      while (!isClosed) {
        if (queuePermits.tryAcquire(100, TimeUnit.MILLISECONDS)) {
          return true;
        }
      }
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted before entry " + (submittedIndex + 1), e);
    }
  }

  private void submitTask(Runnable task) {
    stateMachine
        .getExecutor()
        .execute(
            () -> {
              try {
                task.run();
              } catch (RuntimeException | Error e) {
                fatalErrorHandler.accept(e);
              }
            });
  }
}
