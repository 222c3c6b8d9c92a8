package com.vadelma.vault.shard.api;

/** Receives a shard's counters and timings. Called on the shard thread. */
public interface ShardMetrics {
  ShardMetrics NONE = new ShardMetrics() {};

  /** What is counted. */
  enum Counter {
    CACHE_HITS,
    POOL_HITS,
    CACHE_MISSES,
    DATA_ROUNDS,
    FAILED_ROUNDS,
    EARLY_PAGES,
    RESENT_PAGES,
    STALLED_EXTENTS,
    LOG_ENTRIES,
    PAGES_WRITTEN,
    PAGES_READ,
    COVER_READS,
    SWEEP_READS,
    ENTRY_BYTES_WRITTEN,
    HEDGES,
    EXTENTS_DELETED,
    EXTENTS_REPAIRED,
    BACKUP_HEDGES,
    BACKUP_CHECKPOINTS,
    BACKUP_PAGES
  }

  default void addCount(Counter counter, long amount) {}

  /** A provider made a round's shares durable, or with {@code write} false, returned them. */
  default void recordProviderLatency(int provider, boolean write, long nanos) {}

  /** A node returned a share that failed authentication, or lacked one that others held. */
  default void recordBadShare(String nodeName) {}
}
