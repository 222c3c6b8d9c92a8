/** Hands a class of routing hashes from a parent shard to a child, while clients use it. */
package com.vadelma.vault.engine.split;
