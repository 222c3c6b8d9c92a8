package com.vadelma.vault.shard.records;

import java.util.concurrent.TimeUnit;

/**
 * The congestion window of a refill. It grows while batches return quickly, and shrinks to one
 * small batch when the link, the nodes or the shard thread are busy with clients' requests.
 */
final class RefillLimit {
  static final int MIN_BATCH_PAGES = 64;

  /** Bounds the work of one task of the shard thread. */
  static final int MAX_BATCH_PAGES = 256;

  static final int MAX_PAGES_IN_FLIGHT = 2048;

  /** The latency at which the limit neither grows nor shrinks. It is below the hedge delay. */
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  private int limitPages = MIN_BATCH_PAGES;
  private int pagesInFlight;

  int getPagesInFlight() {
    return pagesInFlight;
  }

  /** Returns the most pages of the next batch, or 0 if it must wait. */
  int computeBatchPages() {
    int freePages = limitPages - pagesInFlight;
    return freePages < Math.clamp(limitPages / 4, MIN_BATCH_PAGES, MAX_BATCH_PAGES)
        ? 0
        : Math.min(freePages, MAX_BATCH_PAGES);
  }

  /** Counts a batch, and returns the value for {@code initialLimitPages} of {@link #endBatch}. */
  int beginBatch(int pageCount) {
    pagesInFlight += pageCount;
    return limitPages;
  }

  void endBatch(int pageCount, int initialLimitPages, long latencyNanos) {
    pagesInFlight -= pageCount;
    // The lower bound on the latency lets the limit at most double in one round trip.
    limitPages =
        Math.clamp(
            initialLimitPages
                * TARGET_LATENCY_NANOS
                / Math.max(latencyNanos, TARGET_LATENCY_NANOS / 2),
            MIN_BATCH_PAGES,
            MAX_PAGES_IN_FLIGHT);
  }
}
