package com.vadelma.vault.directory.extents;

/**
 * The name of an array, or of the four parts of a log extent, within one shard. The directory
 * assigns it, so it commits before its first put.
 *
 * @param epoch that of the leader which proposed it, so that a recovery repeats no name
 * @param counter increases across epochs, so a listing shows whether the directory is outdated
 * @param keyGeneration the generation from which its keys derive
 */
public record ExtentName(long epoch, long counter, int keyGeneration) {}
