package com.vadelma.vault.engine.rounds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSink;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Repeats a read whole until each of its slots has been authentic once, so that a provider does not
 * learn whether a bad slot was real.
 */
public final class RepeatedRead implements ValueSink {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(2000);

  private final LeaderContext context;
  private final BiConsumer<ValueSink, Consumer<int[]>> attempt;
  private final ValueSink sink;
  private final Runnable onComplete;
  private final BitSet receivedIndexes = new BitSet();
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** {@code attempt} starts one read. {@code sink} receives each value exactly once. */
  public RepeatedRead(
      LeaderContext context,
      BiConsumer<ValueSink, Consumer<int[]>> attempt,
      ValueSink sink,
      Runnable onComplete) {
    this.context = context;
    this.attempt = attempt;
    this.sink = sink;
    this.onComplete = onComplete;
  }

  public void start() {
    attempt.accept(this, this::onAttemptComplete);
  }

  @Override
  public void acceptValue(int index, byte[] buffer, int offset) {
    if (!receivedIndexes.get(index)) {
      receivedIndexes.set(index);
      sink.acceptValue(index, buffer, offset);
    }
  }

  private void onAttemptComplete(int[] badIndexes) {
    for (int index : badIndexes) {
      if (!receivedIndexes.get(index)) {
        context.schedule(backoffNanos, this::start);
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        return;
      }
    }
    onComplete.run();
    context.requestPoll();
  }
}
