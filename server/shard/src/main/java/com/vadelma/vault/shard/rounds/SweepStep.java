package com.vadelma.vault.shard.rounds;

/**
 * Adds the sweep's pages to a round's reads, up to {@link #computeBatchPages}.
 *
 * @param minBacklog the step ends once the sweep's backlog is at most this many pages
 * @param includesUrgent whether it continues through urgent extents even then
 */
public record SweepStep(
    int minBatchPages,
    long addedPages,
    int maxBatchPages,
    long minBacklog,
    boolean includesUrgent) {
  static SweepStep addPages(long pageCount, long minBacklog, boolean includesUrgent) {
    return new SweepStep(0, pageCount, Integer.MAX_VALUE, minBacklog, includesUrgent);
  }

  /** Returns the size that a batch of {@code batchPages} may reach in this step. */
  int computeBatchPages(int batchPages) {
    return (int) Math.min(maxBatchPages, Math.max(minBatchPages, batchPages + addedPages));
  }
}
