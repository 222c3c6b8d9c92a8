package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.consensus.WarmState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Carries a leader's {@link WarmState} to its successor in virtual time, as a gateway does. */
public final class SimulatedSuccessorStream {
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private final SimulatedProcess process;
  private final WarmState leader;
  private final Supplier<WarmState> successor;
  private final Executor link;
  private final RandomGenerator random;

  private boolean isClosed;

  /**
   * Creates a stream whose sender runs in {@code process}. {@code link} delivers each message and
   * each reply, and may delay or drop it. A late message of an earlier stream is still delivered.
   */
  public SimulatedSuccessorStream(
      SimulatedProcess process,
      WarmState leader,
      Supplier<WarmState> successor,
      Executor link,
      RandomGenerator random) {
    this.process = process;
    this.leader = leader;
    this.successor = successor;
    this.link = link;
    this.random = random;
  }

  public void start() {
    sendUpdate(random.nextLong(1, Long.MAX_VALUE), 0);
  }

  public void close() {
    isClosed = true;
  }

  /** A refused update gets no reply, so its timeout starts the stream again. */
  private void sendUpdate(long streamId, long index) {
    if (isClosed) {
      return;
    }
    var timeout = new CompletableFuture<Boolean>();
    process.schedule(
        TIMEOUT_NANOS,
        () -> {
          if (timeout.complete(true)) {
            start();
          }
        });
    var _ =
        leader
            .takeUpdate(streamId, index)
            .thenComposeAsync(
                update ->
                    successor.get().receiveUpdate(update.encoder().get()).thenApply(_ -> update),
                link)
            .thenAcceptAsync(
                update -> {
                  if (timeout.complete(false)) {
                    process.schedule(
                        computeDelayNanos(update), () -> sendUpdate(streamId, index + 1));
                  }
                },
                link);
  }

  private static long computeDelayNanos(WarmState.Update update) {
    if (update.hasBacklog()) {
      return 0;
    }
    return update.isEmpty() ? IDLE_INTERVAL_NANOS : UPDATE_INTERVAL_NANOS;
  }
}
