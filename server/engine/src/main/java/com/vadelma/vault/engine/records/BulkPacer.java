package com.vadelma.vault.engine.records;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.shard.api.Requester;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rate at which bulk work leaves interactive requests their latency. The order of a queue
 * cannot do that, since both also share cores, links and disks; see
 * journal/isolating-requesters.md.
 *
 * <p>The rate rises until the interactive latency exceeds its baseline by half. The baseline is
 * measured while no bulk work runs, or else every 30 s with bulk work at the least rate.
 *
 * <p>Its inputs must not depend on whether a record is cached, since providers see the rate.
 */
final class BulkPacer {
  /** A latency that interactive requests report. */
  enum Signal {
    /** From a fetch's arrival until it passes the barrier. */
    BARRIER,
    /** From the departure of a small store's batch until it is applied. */
    LOG
  }

  /** Bulk work always ends: a record of 16 MiB takes at most 16 s. */
  static final double MIN_BYTES_PER_SECOND = 1 << 20;

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long CONTENTION_NANOS = SECONDS.toNanos(10);
  private static final long MAX_BASELINE_AGE_NANOS = SECONDS.toNanos(30);
  private static final long LEARNING_NANOS = MILLISECONDS.toNanos(1500);

  /** Jobs go on for a time after the bulk work that caused them. */
  private static final long DRAIN_NANOS = MILLISECONDS.toNanos(500);

  private static final double BURST_SECONDS = 0.02;
  private static final double MAX_LATENCY_RATIO = 1.5;
  private static final long LATENCY_MARGIN_NANOS = MICROSECONDS.toNanos(1000);
  private static final double BASELINE_WEIGHT = 0.15;
  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_FACTOR = 1.1;

  /** Until the first congestion, the rate doubles in two intervals. */
  private static final double START_FACTOR = 1.4;

  private static final class Latency {
    /** The moving average of the intervals' maxima without bulk work, or 0 if it is unknown. */
    double baselineNanos;

    long maxNanos;

    /** Returns whether the interval that ends was congested. */
    boolean finishInterval(boolean isBaseline) {
      double nanos = (double) maxNanos;
      maxNanos = 0;
      if (nanos > 0 && baselineNanos == 0) {
        baselineNanos = nanos;
      } else if (nanos > 0 && isBaseline) {
        // One stall must not excuse later congestion.
        baselineNanos += BASELINE_WEIGHT * (Math.min(nanos, 3 * baselineNanos) - baselineNanos);
      }
      return nanos > MAX_LATENCY_RATIO * baselineNanos + LATENCY_MARGIN_NANOS;
    }
  }

  private final LongSupplier clock;
  private final Latency[] latencies = {new Latency(), new Latency()};

  // The two requesters whose interactive requests are the latest.
  private @Nullable Requester lastRequester;
  private long lastRequestNanos;
  private long otherRequestNanos;

  private double bytesPerSecond = MIN_BYTES_PER_SECOND;
  private boolean hasCongested;
  private double creditBytes;
  private boolean hasRunOut;
  private long creditNanos;
  private long intervalStartNanos;
  private long lastBulkNanos;
  private long lastContendedNanos;
  private long lastBaselineNanos;
  private long learningEndNanos;

  BulkPacer(LongSupplier clock) {
    this.clock = clock;
    long pastNanos = clock.getAsLong() - MAX_BASELINE_AGE_NANOS;
    lastRequestNanos = pastNanos;
    otherRequestNanos = pastNanos;
    creditNanos = pastNanos;
    intervalStartNanos = pastNanos;
    lastBulkNanos = pastNanos;
    lastContendedNanos = pastNanos;
    lastBaselineNanos = pastNanos;
    learningEndNanos = pastNanos;
  }

  /** Call for each operation whose record is not known to be large. */
  void recordRequest(Requester requester) {
    if (!requester.isBulk()) {
      if (!requester.equals(lastRequester)) {
        otherRequestNanos = lastRequestNanos;
        lastRequester = requester;
      }
      lastRequestNanos = clock.getAsLong();
    }
  }

  void recordLatency(Requester requester, Signal signal, long nanos) {
    if (!requester.isBulk()) {
      advanceTime();
      Latency latency = latencies[signal.ordinal()];
      latency.maxNanos = Math.max(latency.maxNanos, nanos);
    }
  }

  /** Returns whether bulk work has lately run beside interactive requests. */
  boolean hasContendedBulkWork() {
    return clock.getAsLong() - lastContendedNanos < DRAIN_NANOS;
  }

  /** Returns whether others have lately sent interactive requests. */
  boolean isContended(Requester requester) {
    long requestNanos = requester.equals(lastRequester) ? otherRequestNanos : lastRequestNanos;
    return clock.getAsLong() - requestNanos < CONTENTION_NANOS;
  }

  /** Returns the bytes that contended bulk work may start now. It may exceed a positive result. */
  long getCreditBytes() {
    advanceTime();
    hasRunOut |= creditBytes <= 0;
    return (long) Math.ceil(creditBytes);
  }

  /** Call for all bulk work of {@code requester}, contended or not. */
  void chargeBytes(Requester requester, long byteCount) {
    lastBulkNanos = clock.getAsLong();
    if (isContended(requester)) {
      lastContendedNanos = lastBulkNanos;
      creditBytes -= (double) byteCount;
      hasRunOut |= creditBytes <= 0;
    }
  }

  private void advanceTime() {
    long now = clock.getAsLong();
    if (now - intervalStartNanos >= INTERVAL_NANOS) {
      finishInterval(now);
    }
    double rate = now - learningEndNanos < 0 ? MIN_BYTES_PER_SECOND : bytesPerSecond;
    creditBytes =
        Math.min(creditBytes + rate * (double) (now - creditNanos) / 1e9, rate * BURST_SECONDS);
    creditNanos = now;
  }

  private void finishInterval(long now) {
    boolean isLearning = now - learningEndNanos < 0;
    boolean isBaseline =
        isLearning
            ? learningEndNanos - now < LEARNING_NANOS - DRAIN_NANOS
            : now - lastBulkNanos > DRAIN_NANOS + INTERVAL_NANOS;
    boolean isCongested = false;
    for (Latency latency : latencies) {
      if (isBaseline && (isLearning || latency.maxNanos > 0)) {
        lastBaselineNanos = now;
      }
      isCongested |= latency.finishInterval(isBaseline);
    }
    if (now - lastBulkNanos > CONTENTION_NANOS) {
      bytesPerSecond = MIN_BYTES_PER_SECOND;
      hasCongested = false;
    } else if (!isLearning && !isBaseline) {
      adaptRate(isCongested, now);
    }
    hasRunOut = false;
    intervalStartNanos = now;
  }

  private void adaptRate(boolean isCongested, long now) {
    if (now - lastBaselineNanos >= MAX_BASELINE_AGE_NANOS) {
      learningEndNanos = now + LEARNING_NANOS;
    } else if (isCongested) {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, DECREASE_FACTOR * bytesPerSecond);
      hasCongested = true;
    } else if (hasRunOut) {
      bytesPerSecond *= hasCongested ? INCREASE_FACTOR : START_FACTOR;
    }
  }
}
