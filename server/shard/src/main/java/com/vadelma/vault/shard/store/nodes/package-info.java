/** Sends requests to storage nodes, tracks their health and chooses replica sets. */
package com.vadelma.vault.shard.store.nodes;
