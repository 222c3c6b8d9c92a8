package com.vadelma.vault.verification.leakage;

/** The traffic of one run. 24% of operations are stores, and the rest are fetches. */
enum Workload {
  /** One sequential client that picks records uniformly. */
  QUIET(1, 0, 0, 0, 0.2),
  /** Quiet, and one record takes half of all stores. */
  HOT_QUIET(1, 0, 0.5, 0, 0.2),
  /** 20 operations per round, and one record takes half of all stores. */
  HOT_BUSY(20, 0, 0.5, 0, 2),
  /** 20 operations per round with Zipfian popularity, on the store of the quiet runs. */
  ZIPFIAN(20, 0.99, 0, 0, 4.2),
  /** Quiet, and 2% of the records have 64 KiB. */
  LARGE_QUIET(1, 0, 0, 0.02, 0.25),
  /** 100 operations per round with Zipfian popularity. */
  BUSY(100, 0.99, 0, 0, 4.2),
  /** Busy, and a tenth of the records form charts. Runs only in virtual time. */
  CHARTS(100, 0.99, 0, 0, 4.2),
  /** The workload of {@link #CHARTS} in a {@link TraceRun}. */
  TRACED(100, 0.99, 0, 0, 4.2),
  /** Traced, and one provider tells {@link ProviderLies}. */
  LYING(100, 0.99, 0, 0, 4.2),
  /** Busy, and two providers stall their log batches. Runs only in virtual time. */
  LOG_CAP(100, 0.99, 0, 0, 4.2),
  /** Busy, and the leader restarts again and again. Runs only in virtual time. */
  REFILL(100, 0.99, 0, 0, 4.2),
  /** Busy, and 2% of the records have 64 KiB. */
  LARGE_BUSY(100, 0.8, 0, 0.02, 1.7),
  /** 20 operations per round, and a fifth of the records have 16 KiB. */
  FRAGMENTED(20, 0.5, 0, 0.2, 3),
  /** Quiet, and the leader is stopped again and again. */
  FAILOVER(1, 0, 0, 0, 0.2),
  /** Quiet, with delayed requests that cause hedges and a node outage that causes repair. */
  FAULTY(1, 0, 0, 0, 0.2);

  static final double STORE_FRACTION = 0.24;

  final int operationsPerRound;
  final double zipfExponent;
  final double hotStoreFraction;
  final double largeFraction;

  /** The operations per record in which the sweep passes once over the store. */
  final double periodOperationsPerRecord;

  Workload(
      int operationsPerRound,
      double zipfExponent,
      double hotStoreFraction,
      double largeFraction,
      double periodOperationsPerRecord) {
    this.operationsPerRound = operationsPerRound;
    this.zipfExponent = zipfExponent;
    this.hotStoreFraction = hotStoreFraction;
    this.largeFraction = largeFraction;
    this.periodOperationsPerRecord = periodOperationsPerRecord;
  }

  int getLargeRecordBytes() {
    return this == FRAGMENTED ? 16 << 10 : 64 << 10;
  }

  boolean isSequential() {
    return operationsPerRound == 1;
  }

  boolean isTraced() {
    return this == TRACED || this == LYING;
  }

  boolean hasCharts() {
    return this == CHARTS || isTraced();
  }

  boolean needsVirtualTime() {
    return hasCharts() || this == LOG_CAP || this == REFILL;
  }
}
