package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.SettingsOverrides;
import java.math.BigDecimal;
import java.util.TreeMap;

/**
 * The size of the suite. Runs are shortened in ways that do not change which pages share a round:
 * the pages and records of a large store shrink by one factor, a sequential client has no round
 * delay, and a busy run's round delay is set to give its operations per round.
 */
enum Scale {
  /** The published figures, with one process for each node. */
  FULL(20_000, 200_000, 10_000, 12, 32),
  /** The largest shard of the regression tests. Runs only in virtual time. */
  LARGE_SHARD(20_000, 1_000_000, 10_000, 12, 32),
  /** One of the 16 shards of 60 million records. Runs only in a {@link TraceRun}. */
  DEPLOYED_SHARD(20_000, 3_750_000, 10_000, 12, 32),
  /** The regression test, with all nodes of a statistical run in this process. */
  SMALL(4_000, 12_000, 4_000, 3, 96);

  private static final int MAX_RECORDS_AT_FULL_SIZE = 20_000;
  private static final int SIZE_DIVISOR = 6;

  private final int quietRecordCount;
  private final int busyRecordCount;
  final int busyOperationsPerSecond;
  final int leaderStopCount;

  /** The rounds with client requests that are scored after each change of leader. */
  final int failoverWindowRounds;

  Scale(
      int quietRecordCount,
      int busyRecordCount,
      int busyOperationsPerSecond,
      int leaderStopCount,
      int failoverWindowRounds) {
    this.quietRecordCount = quietRecordCount;
    this.busyRecordCount = busyRecordCount;
    this.busyOperationsPerSecond = busyOperationsPerSecond;
    this.leaderStopCount = leaderStopCount;
    this.failoverWindowRounds = failoverWindowRounds;
  }

  int getRecordCount(Workload workload) {
    return workload.operationsPerRound < 100 ? quietRecordCount : busyRecordCount;
  }

  int getPageBytes(Workload workload) {
    return ShardSettings.DEFAULT.pageBytes() / getSizeDivisor(workload);
  }

  private int getSizeDivisor(Workload workload) {
    return getRecordCount(workload) > MAX_RECORDS_AT_FULL_SIZE ? SIZE_DIVISOR : 1;
  }

  /** Returns the operations in which the sweep passes once over the store. */
  int getPeriodOperations(Workload workload) {
    return (int) (workload.periodOperationsPerRecord * getRecordCount(workload));
  }

  int getMeasuredOperations(Workload workload) {
    return getPeriodOperations(workload) * (workload.zipfExponent > 0 ? 1 : this == FULL ? 2 : 3);
  }

  /** Returns 5% of the record bytes, or twice the smallest shuffle pool if that is more. */
  int getCacheMib(Workload workload) {
    double recordBytes =
        (double) getRecordCount(workload)
            * WorkloadGenerator.MEAN_RECORD_BYTES
            / getSizeDivisor(workload);
    int minBytes = ShardSettings.DEFAULT.minShufflePoolSize() * getPageBytes(workload);
    return Math.max(Math.ceilDiv(minBytes, 1 << 20), (int) (0.05 * recordBytes) >> 20);
  }

  /** Applies {@code overrides} to the workload's settings, and then shrinks the page size. */
  SettingsOverrides createSettings(Workload workload, SettingsOverrides overrides) {
    int roundDelayMicros =
        workload.isSequential()
            ? 0
            : workload.operationsPerRound * 1_000_000 / busyOperationsPerSecond;
    int pageBytes = overrides.toSettings().pageBytes() / getSizeDivisor(workload);
    var values = new TreeMap<String, Object>(overrides.values());
    values.putIfAbsent("round_delay_micros", BigDecimal.valueOf(roundDelayMicros));
    values.put("page_bytes", BigDecimal.valueOf(pageBytes));
    return new SettingsOverrides(values);
  }
}
