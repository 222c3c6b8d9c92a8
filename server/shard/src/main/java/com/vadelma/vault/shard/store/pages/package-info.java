/**
 * Writes, reads and sweeps pages. A page is opaque plaintext here, and a read has no flag that
 * tells a client's page from cover.
 */
package com.vadelma.vault.shard.store.pages;
