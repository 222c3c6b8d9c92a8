package com.vadelma.vault.shard.rounds;

/**
 * What a round writes.
 *
 * @param maxSlots the most slots, with those that hold only pads
 * @param relocationPages the part of {@code maxPages} that stores may not take
 * @param fragmentQuota the most entries that one record may supply
 * @param pagesPerFragment the round has at least this many pages for each entry of one record
 * @param alignmentPages the round ends at a multiple of this offset in its extent
 */
public record WritePlan(
    int maxSlots,
    int maxPages,
    int relocationPages,
    int fragmentQuota,
    int pagesPerFragment,
    int alignmentPages) {
  /**
   * What waits to be written.
   *
   * @param storePages the pages that one entry of each waiting store would fill
   * @param excessPages the pages of relocated entries that are due
   * @param earlyPages further pages of relocated entries that may be written early
   * @param areRoundsFarApart whether the delay between rounds has been lengthened
   */
  public record Demand(
      int storePages, int excessPages, int earlyPages, boolean areRoundsFarApart) {}
}
