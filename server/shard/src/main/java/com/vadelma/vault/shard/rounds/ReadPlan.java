package com.vadelma.vault.shard.rounds;

/**
 * What a round reads, in the order of the components. Random cover then fills it to its floor.
 *
 * @param maxRequestedPages about how many pages it reads for fetches
 * @param fragmentQuota the most of those that one record may take
 * @param minAnonymousPages live decoys fill the round to this many reads
 */
public record ReadPlan(
    int maxRequestedPages, int fragmentQuota, int minAnonymousPages, Staggering staggering) {
  /** What happens to the shares that no client waits for. */
  public enum Staggering {
    /** They are exchanged for shares that earlier rounds deferred. */
    DEFER,
    /** They are read in this round. */
    NONE,
    /** They are read in this round, and so are all deferred shares. */
    FLUSH
  }

  /**
   * The state from which reads are planned.
   *
   * @param freePoolPages the shuffle pool's credit for misses
   * @param mustFlushShares whether a deferred share is overdue, or would delay freeing space
   */
  public record Inputs(int freePoolPages, int waitingFetches, boolean mustFlushShares) {}
}
