package com.vadelma.vault.bench;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The operations that had succeeded at {@code timeNanos}, whenever they were due. */
record SuccessCounts(long timeNanos, Map<OperationType, Long> counts) {
  static SuccessCounts readCounts(long timeNanos, Measurement... measurements) {
    var counts = new EnumMap<OperationType, Long>(OperationType.class);
    for (OperationType type : OperationType.values()) {
      counts.put(
          type, Arrays.stream(measurements).mapToLong(each -> each.getSuccessCount(type)).sum());
    }
    return new SuccessCounts(timeNanos, counts);
  }

  /** Returns the successes per second since {@code earlier}, by operation type. */
  Map<String, Long> computeGoodput(SuccessCounts earlier) {
    double seconds = Math.max(1, timeNanos - earlier.timeNanos) / 1e9;
    var goodput = new LinkedHashMap<String, Long>();
    counts.forEach(
        (type, count) ->
            goodput.put(
                type.getName(),
                Math.round((count - earlier.counts.getOrDefault(type, 0L)) / seconds)));
    return goodput;
  }
}
