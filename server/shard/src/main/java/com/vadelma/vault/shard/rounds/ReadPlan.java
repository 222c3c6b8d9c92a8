package com.vadelma.vault.shard.rounds;

/**
 * What a round reads, in the order of the components. Random cover then fills it to its floor.
 *
 * @param maxRequestedPages about how many pages it reads for fetches
 * @param fragmentQuota the most of those that one record may take
 * @param minAnonymousPages live decoys fill the round to this many reads
 * @param defersShares whether the shares that no client waits for are exchanged for those that
 *     earlier rounds deferred; if not, the round reads both
 */
public record ReadPlan(
    int maxRequestedPages, int fragmentQuota, int minAnonymousPages, boolean defersShares) {

  /**
   * The state from which reads are planned.
   *
   * @param freePoolPages the shuffle pool's credit for misses
   * @param mustFlushShares whether a deferred share is overdue
   */
  public record Inputs(int freePoolPages, int waitingFetches, boolean mustFlushShares) {}
}
