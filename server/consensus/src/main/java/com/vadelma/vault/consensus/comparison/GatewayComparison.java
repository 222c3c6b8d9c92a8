package com.vadelma.vault.consensus.comparison;

import com.vadelma.vault.consensus.comparison.DelayReport.Difference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's part of the comparison: its delays, the member to which its shards should move, and
 * the one shard that may move onto it. Thread-safe.
 */
public final class GatewayComparison {
  public static final Duration INTERVAL = Duration.ofMillis(400);

  private static final Duration MIN_HOLD_TIME = Duration.ofSeconds(20);

  /**
   * Each repeated handover multiplies the hold-down time by 4, up to 21 minutes, because the
   * gateway may be slow only while it leads.
   */
  private static final int MAX_HOLD_LEVEL = 3;

  /** A handover this long after the last hold-down is no repetition. */
  private static final Duration HOLD_MEMORY = Duration.ofMinutes(5);

  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(3);

  /** After this time the whole window of delays includes the load of the last shard. */
  private static final Duration SETTLING_TIME =
      INTERVAL.multipliedBy(DelayReport.MAX_INTERVAL_COUNT);

  private static final int DESCRIBED_INTERVAL_COUNT = 7;

  /** A member that should take a shard. An urgent transfer needs no spare capacity. */
  public record Target(String name, boolean isUrgent) {}

  private record Interval(int totalMillis, Delay largestDelay) {}

  private final LongSupplier clock;

  /** Newest first. */
  private final ArrayDeque<Interval> intervals = new ArrayDeque<>();

  private volatile DelayReport report = new DelayReport(List.of(), 0, Capacity.UNKNOWN);
  private volatile String description = "";
  private long lastSlowNanos;
  private int holdLevel;
  private long holdEndNanos;
  private int reservedShard = -1;
  private long reservationNanos;

  /** {@code clock} returns monotonic nanoseconds. */
  public GatewayComparison(LongSupplier clock) {
    this.clock = clock;
    holdEndNanos = clock.getAsLong() - HOLD_MEMORY.toNanos();
    reservationNanos = clock.getAsLong() - SETTLING_TIME.toNanos();
  }

  public DelayReport getReport() {
    return report;
  }

  /** Returns why this gateway is or lately was slower than another member, or an empty string. */
  public String getDescription() {
    return description;
  }

  /**
   * Call once for each {@link #INTERVAL}, and only once after a pause of the process, so that one
   * pause moves no shard.
   *
   * @param members the reports of the gateways that share a shard with this one
   */
  public synchronized void recordInterval(
      List<Delay> delays, Capacity capacity, Collection<DelayReport> members) {
    intervals.addFirst(
        new Interval(
            Math.min(Delay.FAULT_MILLIS, delays.stream().mapToInt(Delay::millis).sum()),
            delays.stream().max(Comparator.comparingInt(Delay::millis)).orElse(Delay.NONE)));
    if (intervals.size() > DelayReport.MAX_INTERVAL_COUNT) {
      intervals.removeLast();
    }
    long now = clock.getAsLong();
    int heldMillis = now - holdEndNanos < 0 ? report.heldMillis() : 0;
    var next =
        new DelayReport(
            intervals.stream().map(Interval::totalMillis).toList(), heldMillis, capacity);
    boolean isSlow =
        members.stream().anyMatch(member -> next.compareWith(member) != Difference.NONE);
    if (isSlow && heldMillis > 0) {
      holdEndNanos = now + Math.max(holdEndNanos - now, MIN_HOLD_TIME.toNanos());
    }
    // An intermittent cause passes the rules only now and then.
    if (isSlow) {
      description = describeCause();
      lastSlowNanos = now;
    } else if (now - lastSlowNanos > SETTLING_TIME.toNanos()) {
      description = "";
    }
    report = next;
  }

  /** Returns this gateway's largest recent delay, as the reason for a handover. */
  public synchronized String describeCause() {
    List<Interval> recent =
        intervals.stream()
            .limit(DESCRIBED_INTERVAL_COUNT)
            .sorted(Comparator.comparingInt(Interval::totalMillis))
            .toList();
    Interval median = recent.get(recent.size() / 2);
    return (median.totalMillis() < Delay.FAULT_MILLIS
            ? "it is slower than other gateways, because "
            : "it cannot lead, because ")
        + median.largestDelay().description();
  }

  /**
   * Returns the member to which a shard of this gateway should move, if one is clearly better.
   *
   * @param members those that could take over now, by name
   * @param successor is preferred, since it is warm
   */
  public Optional<Target> findTarget(Map<String, DelayReport> members, @Nullable String successor) {
    DelayReport own = report;
    return members.entrySet().stream()
        .filter(member -> own.predictGain(member.getValue()) != Difference.NONE)
        .filter(
            member ->
                members.values().stream()
                    .filter(other -> own.predictGain(other) != Difference.NONE)
                    .allMatch(other -> member.getValue().compareWith(other) == Difference.NONE))
        .min(
            Comparator.<Map.Entry<String, DelayReport>, Boolean>comparing(
                    member -> !member.getKey().equals(successor))
                .thenComparingInt(member -> member.getValue().heldMillis())
                .thenComparingInt(member -> member.getValue().getMedianMillis())
                .thenComparing(Map.Entry::getKey))
        .map(
            member ->
                new Target(
                    member.getKey(), own.predictGain(member.getValue()) == Difference.URGENT));
  }

  /** Starts a hold-down. Call when a shard leaves for a {@link #findTarget target}. */
  public synchronized void recordHandover() {
    long now = clock.getAsLong();
    // A shard's load causes no fault, and the shards that leave together share one cause.
    if (report.isFaulty() || now - holdEndNanos >= HOLD_MEMORY.toNanos()) {
      holdLevel = 0;
    } else if (report.heldMillis() == 0) {
      holdLevel = Math.min(holdLevel + 1, MAX_HOLD_LEVEL);
    }
    holdEndNanos = now + (MIN_HOLD_TIME.toNanos() << (2 * holdLevel));
    report = new DelayReport(report.intervalMillis(), report.getMedianMillis(), report.capacity());
  }

  /**
   * Returns whether {@code shard} may move onto this gateway now. Until it has arrived no other
   * shard may, since each leader has counted on the same spare capacity.
   *
   * @param needsSettling whether the move must also wait until the delays show the last shard
   * @param isLeading whether this gateway leads a shard
   */
  public synchronized boolean tryReserve(int shard, boolean needsSettling, IntPredicate isLeading) {
    long ageNanos = clock.getAsLong() - reservationNanos;
    boolean isArriving = ageNanos < RESERVATION_TIMEOUT.toNanos() && !isLeading.test(reservedShard);
    if (shard == reservedShard && isArriving) {
      // Not renewed, so that a shard whose transfers keep failing does not block the others.
      return true;
    }
    if (isArriving || (needsSettling && ageNanos < SETTLING_TIME.toNanos())) {
      return false;
    }
    reservedShard = shard;
    reservationNanos += ageNanos;
    return true;
  }
}
