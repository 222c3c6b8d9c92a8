package com.vadelma.vault.bench;

import com.vadelma.vault.bench.Measurement.Latency;
import com.vadelma.vault.bench.Measurement.Second;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of one measured run; docs/reference/benchmarking.md describes the fields. */
record RunReport(
    String kind,
    int targetRate,
    int clients,
    int seconds,
    long startUnixMs,
    long operationsPerSecond,
    Map<String, Long> goodput,
    boolean withinLimit,
    boolean steadyState,
    Map<String, Latency> latency,
    long errors,
    Map<String, Long> errorsByStatus,
    long notFound,
    long conditionalStores,
    long conflicts,
    double longestGapMs,
    double sendLagP99Ms,
    @Nullable Double hitRate,
    @Nullable Double storedBytesPerLiveByte,
    Map<String, Double> perOperation,
    Map<String, Long> counters,
    List<Second> series) {

  /** Returns a summary for people, of a few lines. */
  String formatSummary() {
    var text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "%s: %,d operations/s, %s, %s, errors %s, hit rate %s%n",
            kind,
            operationsPerSecond,
            withinLimit ? "within the limit" : "over the limit",
            steadyState ? "steady state" : "not steady state",
            errorsByStatus,
            hitRate == null ? "unknown" : String.format(Locale.ROOT, "%.3f", hitRate)));
    latency.forEach(
        (type, times) ->
            text.append(
                String.format(
                    Locale.ROOT,
                    "  %-6s p50 %.2f  p99 %.2f  p99.9 %.2f  max %.2f ms, %.3f%% over 100 ms%n",
                    type,
                    times.p50Ms(),
                    times.p99Ms(),
                    times.p999Ms(),
                    times.maxMs(),
                    100 * times.shareOver100Ms())));
    return text.append("  goodput per second: ")
        .append(goodput)
        .append(System.lineSeparator())
        .append("  per operation: ")
        .append(perOperation)
        .toString();
  }
}
