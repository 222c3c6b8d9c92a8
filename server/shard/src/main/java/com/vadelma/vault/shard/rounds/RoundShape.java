package com.vadelma.vault.shard.rounds;

/**
 * What both the reads and the writes of one round follow.
 *
 * @param floorPages the round reads and writes at least this many pages, with cover if necessary
 * @param groupPages the size of the aligned groups of pages that are read together
 * @param isQuiet whether the round reads whole groups, because it would send cover anyway
 */
public record RoundShape(int floorPages, int groupPages, boolean isQuiet) {
  /**
   * The clients' demand.
   *
   * @param meanRecordsPerRound the records that recent rounds served
   * @param waitingFetches the records that wait to be read
   * @param maxRemainingFragments of the largest record in progress
   */
  public record Load(double meanRecordsPerRound, int waitingFetches, int maxRemainingFragments) {}
}
