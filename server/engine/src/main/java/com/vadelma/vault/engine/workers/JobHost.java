package com.vadelma.vault.engine.workers;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one {@link RemoteJobRunner} knows of a worker or another gateway. */
final class JobHost {
  /** A host whose poll is unanswered for this many ticks gets no further job. */
  private static final int SLOW_POLL_TICKS = 2;

  private static final long MIN_SUSPENSION_NANOS = SECONDS.toNanos(1);
  private static final long MAX_SUSPENSION_NANOS = SECONDS.toNanos(60);

  /** Added to each host's round trip, so that only queueing weighs and not a millisecond. */
  private static final double BASE_POLL_SECONDS = 0.02;

  private static final int POLL_SMOOTHING = 4;

  final String name;
  final List<RemoteJob> jobs = new ArrayList<>();

  /** Null until the host has answered a poll, and again after each failure. */
  Message.@Nullable Report report;

  boolean isPollPending;

  /** Whether the jobs or their rates have changed since the last poll was sent. */
  boolean isPollDue = true;

  /** The ticks since the last poll was sent. */
  int pollAgeTicks;

  /** The sequence number of its last job, by which equally loaded hosts take turns. */
  long lastSequence = -1;

  private double meanPollSeconds;
  private long suspensionNanos;
  private long suspendedUntilNanos;

  JobHost(String name, long nowNanos) {
    this.name = name;
    suspendedUntilNanos = nowNanos;
  }

  boolean isAvailable(Configuration leader, long nowNanos) {
    return report != null
        && report.acceptsJobs()
        && report.configuration().canRunJobsOf(leader)
        && !(isPollPending && pollAgeTicks > SLOW_POLL_TICKS)
        && nowNanos - suspendedUntilNanos >= 0;
  }

  /** Returns the output slots of all runners' unfinished jobs. */
  long countPendingSlots() {
    return (report == null ? 0 : report.otherSlotCount())
        + jobs.stream().mapToLong(job -> job.specification.countOutputSlots()).sum();
  }

  void recordPollLatency(long latencyNanos) {
    meanPollSeconds += (latencyNanos / 1e9 - meanPollSeconds) / POLL_SMOOTHING;
  }

  /**
   * Returns a value that grows with the time until a new job of {@code slotCount} would end. Polls
   * queue behind a host's transfers, so their round trip shows a slow machine or a saturated link.
   * They do not wait for the job threads, whose delay the host reports.
   */
  double estimateCost(long slotCount) {
    double threadDelaySeconds = report == null ? 0 : (double) report.threadDelayNanos() / 1e9;
    return (countPendingSlots() + slotCount)
        * (BASE_POLL_SECONDS + meanPollSeconds + threadDelaySeconds);
  }

  double getMeanPollSeconds() {
    return meanPollSeconds;
  }

  double getSlotsPerSecond() {
    return report == null ? Double.POSITIVE_INFINITY : report.slotsPerSecond();
  }

  /** Excludes a host that was late, for twice as long as the last time. */
  void suspendJobs(long nowNanos) {
    if (nowNanos - suspendedUntilNanos > MAX_SUSPENSION_NANOS) {
      suspensionNanos = 0;
    }
    suspensionNanos = Math.clamp(2 * suspensionNanos, MIN_SUSPENSION_NANOS, MAX_SUSPENSION_NANOS);
    suspendedUntilNanos = nowNanos + suspensionNanos;
  }
}
