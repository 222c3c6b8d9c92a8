package com.vadelma.vault.storage.backup;

/**
 * What a leader tells all replicas about the backup.
 *
 * @param position the backup is proven up to here
 * @param keyGeneration a recovery needs no older generation, for the backup or for its arrays
 * @param fullBackupPosition that of the full backup from which a recovery starts; 0 without one
 */
public record Confirmation(long position, int keyGeneration, long fullBackupPosition) {}
