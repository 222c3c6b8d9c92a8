package com.vadelma.vault.directory.extents;

/**
 * A log extent with batches, which a new leader may have to read.
 *
 * @param startOffset the offset of its first cell in the whole log, in bytes
 * @param batchCellCounts the length of each batch, in order
 */
public record RetainedLog(LogExtent extent, long startOffset, int[] batchCellCounts) {}
