/**
 * Decides when a round leaves and which pages it reads and writes, which is the privacy policy. It
 * knows records, and cannot name a storage node or the provider protocol.
 */
package com.vadelma.vault.shard.rounds;
