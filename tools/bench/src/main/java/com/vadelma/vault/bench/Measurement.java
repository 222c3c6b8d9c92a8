package com.vadelma.vault.bench;

import com.vadelma.vault.client.OutcomeUnknownException;
import com.vadelma.vault.client.VaultException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The results of the operations that were due in one period. Thread-safe. */
final class Measurement {
  /** The latency recorded for a refusal or an unknown outcome. */
  private static final long INFINITE_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final long SLOW_MICROS = 100_000;
  private static final double MAX_ERROR_SHARE = 0.0001;

  final LongAdder notFoundCount = new LongAdder();
  final LongAdder conditionalCount = new LongAdder();
  final LongAdder conflictCount = new LongAdder();
  private final Map<OperationType, Histogram> latencies = new EnumMap<>(OperationType.class);
  private final Histogram burstLatencies = new AtomicHistogram(INFINITE_MICROS, 3);
  private final Histogram sendLag = new AtomicHistogram(INFINITE_MICROS, 2);
  private final Map<String, Long> errorsByStatus = new ConcurrentSkipListMap<>();
  private final Map<OperationType, LongAdder> successCounts = new EnumMap<>(OperationType.class);
  private final AtomicLong lastSuccessNanos = new AtomicLong(System.nanoTime());
  private final LongAccumulator longestGapNanos = new LongAccumulator(Math::max, 0);
  private final Recorder secondLatencies = new Recorder(INFINITE_MICROS, 2);
  private final LongAdder secondErrorCount = new LongAdder();
  private final List<Second> series = new ArrayList<>();
  private volatile String lastError = "";

  /**
   * The latency of one type of operation. A failed operation is infinitely slow.
   *
   * @param countsByMs by latency, rounded up to milliseconds; generators' counts can be added
   */
  record Latency(
      long count,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs,
      double shareOver100Ms,
      Map<Long, Long> countsByMs) {}

  /** The operations that ended in one second. The latencies are those of the successful ones. */
  record Second(int second, long successes, long errors, double p99Ms, double maxMs) {}

  Measurement() {
    for (OperationType type : OperationType.values()) {
      successCounts.put(type, new LongAdder());
      latencies.put(type, new AtomicHistogram(INFINITE_MICROS, 3));
    }
  }

  /** Records how late the generator sent an operation. */
  void recordSendLag(long nanos) {
    sendLag.recordValue(toMicros(nanos));
  }

  void recordSuccess(OperationType type, long intendedNanos) {
    long nowNanos = System.nanoTime();
    long micros = toMicros(nowNanos - intendedNanos);
    getHistogram(type).recordValue(micros);
    secondLatencies.recordValue(micros);
    Objects.requireNonNull(successCounts.get(type)).increment();
    longestGapNanos.accumulate(nowNanos - lastSuccessNanos.getAndAccumulate(nowNanos, Math::max));
  }

  /** Records a burst whose last fetch has just ended. Each fetch is also recorded by itself. */
  void recordBurst(long intendedNanos, boolean succeeded) {
    burstLatencies.recordValue(
        succeeded ? toMicros(System.nanoTime() - intendedNanos) : INFINITE_MICROS);
  }

  void recordError(OperationType type, Throwable failure) {
    getHistogram(type).recordValue(INFINITE_MICROS);
    secondErrorCount.increment();
    String status = "invalid_response";
    if (failure instanceof VaultException exception) {
      status =
          exception.getStatus() != VaultException.NO_RESPONSE
              ? Integer.toString(exception.getStatus())
              : exception instanceof OutcomeUnknownException
                  ? "no_response_unknown"
                  : "no_response";
    }
    errorsByStatus.merge(status, 1L, Long::sum);
    lastError = String.valueOf(failure.getMessage());
  }

  /** Ends the current second of the time series. Called by the coordinating thread only. */
  Second endSecond() {
    Histogram interval = secondLatencies.getIntervalHistogram();
    var second =
        new Second(
            series.size() + 1,
            interval.getTotalCount(),
            secondErrorCount.sumThenReset(),
            getMillis(interval, 99),
            getMillis(interval, 100));
    series.add(second);
    return second;
  }

  List<Second> getSeries() {
    return series;
  }

  long getSuccessCount() {
    return successCounts.values().stream().mapToLong(LongAdder::sum).sum();
  }

  long getSuccessCount(OperationType type) {
    return Objects.requireNonNull(successCounts.get(type)).sum();
  }

  long getErrorCount() {
    return errorsByStatus.values().stream().mapToLong(Long::longValue).sum();
  }

  Map<String, Long> getErrorsByStatus() {
    return errorsByStatus;
  }

  String getLastError() {
    return lastError;
  }

  double getSendLagP99Millis() {
    return getMillis(sendLag, 99);
  }

  /** Returns the longest time without a successful operation, including one that has not ended. */
  double getLongestGapMillis(long endNanos) {
    return toMicros(Math.max(longestGapNanos.get(), endNanos - lastSuccessNanos.get())) / 1000.0;
  }

  /** Returns whether the p99 of fetches and of stores, and the share of errors, are in limits. */
  boolean isWithinLimit(double limitMillis) {
    return getSuccessCount() > 0
        && getErrorCount() <= MAX_ERROR_SHARE * (getSuccessCount() + getErrorCount())
        && getMillis(getHistogram(OperationType.FETCH), 99) <= limitMillis
        && getMillis(getHistogram(OperationType.STORE), 99) <= limitMillis;
  }

  Map<String, Latency> summarizeLatencies() {
    var summaries = new LinkedHashMap<String, Latency>();
    latencies.forEach(
        (type, histogram) -> summaries.put(type.getName(), summarizeLatency(histogram)));
    summaries.put("burst", summarizeLatency(burstLatencies));
    summaries.values().removeIf(latency -> latency.count() == 0);
    return summaries;
  }

  private static Latency summarizeLatency(Histogram histogram) {
    long count = histogram.getTotalCount();
    long slowCount = count - histogram.getCountBetweenValues(0, SLOW_MICROS);
    return new Latency(
        count,
        getMillis(histogram, 50),
        getMillis(histogram, 99),
        getMillis(histogram, 99.9),
        getMillis(histogram, 100),
        (double) slowCount / count,
        countByMillis(histogram));
  }

  private static Map<Long, Long> countByMillis(Histogram histogram) {
    var counts = new LinkedHashMap<Long, Long>();
    for (var value : histogram.recordedValues()) {
      counts.merge(
          Math.ceilDiv(value.getValueIteratedTo(), 1000),
          value.getCountAtValueIteratedTo(),
          Long::sum);
    }
    return counts;
  }

  private Histogram getHistogram(OperationType type) {
    return Objects.requireNonNull(latencies.get(type));
  }

  private static long toMicros(long nanos) {
    return Math.clamp(nanos / 1000, 0, INFINITE_MICROS);
  }

  private static double getMillis(Histogram histogram, double percentile) {
    long micros = histogram.getValueAtPercentile(percentile);
    return micros >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1000.0;
  }
}
