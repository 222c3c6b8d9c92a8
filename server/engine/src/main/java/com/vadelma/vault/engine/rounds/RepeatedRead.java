package com.vadelma.vault.engine.rounds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads slots, and continues with zeros for the bad ones once they are committed as damaged. While
 * the damage table has no room for them, it repeats the read whole. It does not know which slots
 * are real.
 */
public final class RepeatedRead implements ValueSink {
  /** Receives each slot's value exactly once. */
  public interface Sink extends ValueSink {
    SlotId getSlotId(int index);

    /** Follows the value of zeros that stands for a bad slot. */
    void markMissing(int index);
  }

  private static final byte[] ZERO_VALUE = new byte[StoredArray.SHARE_BYTES];
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(2000);

  private final LeaderContext context;
  private final BiConsumer<ValueSink, Consumer<int[]>> attempt;
  private final DamageTracker damage;
  private final Sink sink;
  private final Runnable onComplete;
  private final BitSet receivedIndexes = new BitSet();
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** {@code attempt} starts one read. */
  public RepeatedRead(
      LeaderContext context,
      DamageTracker damage,
      BiConsumer<ValueSink, Consumer<int[]>> attempt,
      Sink sink,
      Runnable onComplete) {
    this.context = context;
    this.attempt = attempt;
    this.damage = damage;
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
    if (badIndexes.length == 0) {
      completeRead();
      return;
    }
    int[] missingIndexes =
        Arrays.stream(badIndexes).filter(index -> !receivedIndexes.get(index)).toArray();
    damage.commitBadSlots(
        Arrays.stream(missingIndexes).mapToObj(sink::getSlotId).toList(),
        isCommitted -> {
          if (isCommitted) {
            continueWithZeros(missingIndexes);
          } else {
            context.schedule(backoffNanos, this::start);
            backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
          }
        });
  }

  private void continueWithZeros(int[] missingIndexes) {
    for (int index : missingIndexes) {
      sink.acceptValue(index, ZERO_VALUE, 0);
      sink.markMissing(index);
    }
    completeRead();
  }

  private void completeRead() {
    onComplete.run();
    context.requestPoll();
  }
}
