package com.vadelma.vault.shard.rounds;

/**
 * The form of one read round.
 *
 * @param floorPages the round reads at least this many pages, with cover if necessary
 * @param groupPages the size of the aligned groups of pages that are read together
 * @param isQuiet whether the round reads whole groups, because it would send cover anyway
 */
public record RoundShape(int floorPages, int groupPages, boolean isQuiet) {
  /**
   * The clients' demand.
   *
   * @param meanRecordsPerRound the records that waited when recent rounds left
   * @param waitingFetches the records that wait to be read
   * @param maxRemainingFragments of the largest record being read
   */
  public record Load(double meanRecordsPerRound, int waitingFetches, int maxRemainingFragments) {}
}
