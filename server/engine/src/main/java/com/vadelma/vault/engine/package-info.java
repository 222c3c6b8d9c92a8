/** One gateway's replica of a shard of the oblivious engine, and the leader that runs on it. */
package com.vadelma.vault.engine;
