/**
 * Answers fetches, stores and deletes, and relocates the entries of retired pages. It knows
 * records, and cannot name a storage node or the provider protocol.
 */
package com.vadelma.vault.shard.records;
