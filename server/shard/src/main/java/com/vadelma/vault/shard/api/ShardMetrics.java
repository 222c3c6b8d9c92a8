package com.vadelma.vault.shard.api;

import java.util.Locale;

/** Receives a shard's counters and timings. Called on the shard thread. */
public interface ShardMetrics {
  ShardMetrics NONE = new ShardMetrics() {};

  /** What is counted. */
  enum Counter {
    CACHE_HITS,
    CACHE_MISSES,
    DATA_ROUNDS,
    /** Failed log batches. The metric keeps its released name. */
    FAILED_ROUNDS,
    LOG_BATCHES,
    LOG_PAGES,
    LOG_ENTRIES,
    HEDGES,
    EXTENTS_DELETED,
    EXTENTS_REPAIRED,
    BACKUP_FALLBACK_BATCHES,
    FULL_BACKUPS,
    BACKUP_PAGES,
    READING_STEPS,
    WRITE_ONLY_STEPS,
    REFRESHES,
    SLOTS_READ,
    SLOTS_WRITTEN,
    FINISHED_JOBS,
    REMOTE_JOBS,
    ABANDONED_JOBS,
    FAILED_JOBS;

    /** Returns the name in exported metrics. Two counters keep the names of release 0.1.0. */
    public String getMetricName() {
      return switch (this) {
        case BACKUP_FALLBACK_BATCHES -> "backup_hedges";
        case FULL_BACKUPS -> "backup_checkpoints";
        default -> name().toLowerCase(Locale.ROOT);
      };
    }
  }

  default void addCount(Counter counter, long amount) {}

  /**
   * Records how long a provider took to write a request's shares or, if not {@code write}, read
   * them.
   */
  default void recordProviderLatency(int provider, boolean write, long nanos) {}

  /** Records the stages of an operation that has been answered. */
  default void recordTrace(Operation operation, OperationTrace trace) {}

  /** Counts a share that a node forged, or lacked although others held it. */
  default void recordBadShare(String nodeName) {}
}
