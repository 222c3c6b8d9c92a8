/** One gateway's replica of a shard, and the leader that runs on it. */
package com.vadelma.vault.engine;
