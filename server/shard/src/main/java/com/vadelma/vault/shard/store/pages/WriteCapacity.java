package com.vadelma.vault.shard.store.pages;

/**
 * What limits the next flush.
 *
 * @param maxSlots a multiple of the group size
 * @param availablePads the pages for which the pad pool can give pads
 * @param missingPads how far the pad pool and the slots in flight are below the pool's target
 */
public record WriteCapacity(int maxSlots, int availablePads, long missingPads) {}
