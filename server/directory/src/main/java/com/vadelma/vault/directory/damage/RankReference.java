package com.vadelma.vault.directory.damage;

/** A reference of the block to which a job gives {@code rank} of one of its outputs. */
public record RankReference(int outputIndex, int rank, MissingSlotReference reference) {}
