package com.vadelma.vault.shard.rounds;

import java.util.List;

/**
 * What a round reads after its leading sweep, in the order of the components. Random cover then
 * fills it to its floor.
 *
 * @param maxRequestedPages about how many pages it reads for fetches
 * @param fragmentQuota the most of those that one record may take
 * @param minAnonymousPages live decoys fill the round to this many reads besides the sweep's
 * @param storeCoverPages random pages fill it to this many, so that a store looks like a miss
 */
public record ReadPlan(
    int maxRequestedPages,
    int fragmentQuota,
    int minAnonymousPages,
    int storeCoverPages,
    List<SweepStep> sweep,
    Staggering staggering) {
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
   * @param isWritable whether the round also writes; the sweep needs that
   * @param freePoolPages the pages whose entries still fit in the relocation pool
   * @param sweptPages those that the leading sweep has taken
   * @param backlogPages the sweep's backlog, with the slots in flight
   * @param urgentPagesPerRound what each round must sweep to meet the erasure deadline
   * @param refusesStores whether space is so low that stores are refused
   * @param mustFlushShares whether a deferred share is overdue, or would delay freeing space
   */
  public record Inputs(
      boolean isWritable,
      int freePoolPages,
      int sweptPages,
      int waitingFetches,
      boolean hasStores,
      long backlogPages,
      long urgentPagesPerRound,
      boolean refusesStores,
      boolean mustFlushShares) {}
}
