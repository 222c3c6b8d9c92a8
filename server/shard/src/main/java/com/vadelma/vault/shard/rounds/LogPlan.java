package com.vadelma.vault.shard.rounds;

import java.util.function.IntUnaryOperator;

/**
 * The size of a log batch.
 *
 * @param minPages empty pages fill the batch to this size
 * @param fragmentQuota gives the most entries that a record of so many fragments may supply
 */
public record LogPlan(int minPages, int maxPages, IntUnaryOperator fragmentQuota) {
  /**
   * The state from which a batch is planned.
   *
   * @param freeSlots those of the log extent
   * @param freePoolPages the shuffle pool's credit for stores
   * @param storePages the pages that one entry of each waiting store would fill
   * @param floorPages the result of {@link RoundPlanner#planLogFloor}; at most {@code freeSlots}
   */
  public record Inputs(int freeSlots, int freePoolPages, int storePages, int floorPages) {}
}
