package com.vadelma.vault.shard.api;

import java.util.List;

/**
 * What a leader reports once its shard has arrays. Providers must not learn it.
 *
 * @param blockCount the blocks of all records and uploads
 * @param pinnedBlocks those that must stay in the cache, the dirty ones included
 * @param dirtyBlocks those that are only in the write-ahead log
 * @param lagFraction how much of its lag the latest unfinished job has used; at 1, rounds stop
 * @param overflowCount the arrays that had too few slots, since the shard's creation
 * @param deadDataAgeSeconds the longest that deleted or replaced data may have been stored
 * @param refreshing whether a refresh or a repair is in progress
 * @param refilling whether the leader is still restoring its predecessor's pinned blocks
 * @param incompleteBlocks the blocks that lack a damaged slot, so that their records are unreadable
 * @param keptExtents the extents that damaged slots keep from deletion, in ascending order
 * @param requiredBytes by provider, what the present blocks take under load, before parity
 */
public record EngineStatus(
    int blockCount,
    int pinnedBlocks,
    int dirtyBlocks,
    int unfinishedJobs,
    double lagFraction,
    long overflowCount,
    long deadDataAgeSeconds,
    boolean refreshing,
    boolean refilling,
    int incompleteBlocks,
    List<KeptExtent> keptExtents,
    List<Long> requiredBytes) {

  /** An array or log extent, by the counter of its name, with its damaged slots at one provider. */
  public record KeptExtent(long counter, int provider, int damagedSlots) {}
}
