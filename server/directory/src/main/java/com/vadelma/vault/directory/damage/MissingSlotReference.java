package com.vadelma.vault.directory.damage;

/**
 * Says that a block was computed with a value of zeros for {@code slot}. The slot's correction is
 * the share of its true value XOR the share of that zero value, which matters for seeded pads.
 *
 * @param shareOffset byte i of the block lacks byte {@code shareOffset + i} of the correction, if
 *     that exists. It is 0 except for a log cell, since a logged block can span two cells.
 */
public record MissingSlotReference(SlotId slot, int shareOffset) {}
