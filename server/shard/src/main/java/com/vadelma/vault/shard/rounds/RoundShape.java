package com.vadelma.vault.shard.rounds;

/**
 * The form of one read round.
 *
 * @param floorPages the round reads at least this many pages, with cover if necessary
 * @param hasDecoys whether its misses take decoys
 */
public record RoundShape(int floorPages, boolean hasDecoys) {
  /**
   * The clients' demand.
   *
   * @param meanRecordsPerRound the records that waited when recent rounds left
   * @param maxRemainingFragments of the largest record being read
   */
  public record Load(double meanRecordsPerRound, int maxRemainingFragments) {}
}
