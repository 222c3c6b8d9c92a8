/** Backs up the directory to the providers, and restores it from them. */
package com.vadelma.vault.shard.store.backup;
