/** A shard's arrays and log batches at the providers. {@code ShardStorage} is the entry point. */
package com.vadelma.vault.storage;
