package com.vadelma.vault.shard.store.pages;

/**
 * What limits the slots of the next round.
 *
 * @param nextOffset the offset of the round's first slot in its extent
 * @param freeSlots the unused slots of that extent
 * @param windowSlots the slots that may be sent before earlier ones commit
 * @param availablePads the pages for which the pad pool can give pads
 * @param missingPads how far the pad pool and the slots in flight are below the pool's target
 * @param needsPads whether the pad pool is so small that it is replenished even without traffic
 */
public record WriteCapacity(
    int nextOffset,
    int freeSlots,
    int windowSlots,
    int availablePads,
    long missingPads,
    boolean needsPads) {}
