package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ShardSettings;

/**
 * The size of the suite. Runs are shortened in ways that do not change which pages share a round:
 * the pages and records of a large store shrink by one factor, a sequential client has no round
 * delay, and a busy run's round delay is set to give its operations per round.
 */
enum Scale {
  /** The published figures, with one process for each node. */
  FULL(20_000, 200_000, 10_000, 12, 32),
  /** The regression test, with all nodes of a statistical run in this process. */
  SMALL(4_000, 12_000, 4_000, 3, 96);

  private static final int MAX_RECORDS_AT_FULL_SIZE = 20_000;
  private static final int SIZE_DIVISOR = 8;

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
    return ShardSettings.DEFAULT.pageBytes()
        / (getRecordCount(workload) > MAX_RECORDS_AT_FULL_SIZE ? SIZE_DIVISOR : 1);
  }

  /** Returns the operations in which the sweep passes once over the store. */
  int getPeriodOperations(Workload workload) {
    return (int) (workload.periodOperationsPerRecord * getRecordCount(workload));
  }

  int getMeasuredOperations(Workload workload) {
    return getPeriodOperations(workload) * (workload.zipfExponent > 0 ? 1 : this == FULL ? 2 : 3);
  }

  /** Returns 5% of the record bytes, or the smallest cache if that is more. */
  int getCacheMib(Workload workload) {
    return Math.max(1, (int) (0.05 * getRecordCount(workload) * getPageBytes(workload) / 2) >> 20);
  }

  ShardSettings createSettings(Workload workload) {
    ShardSettings defaults = ShardSettings.DEFAULT;
    return new ShardSettings(
        getPageBytes(workload),
        defaults.spaceFactor(),
        workload.isSequential()
            ? 0
            : workload.operationsPerRound * 1_000_000 / busyOperationsPerSecond,
        defaults.erasureDeadlineSeconds(),
        defaults.nodeReplacementSeconds(),
        defaults.minPadPoolSize(),
        defaults.relocationFloor());
  }
}
