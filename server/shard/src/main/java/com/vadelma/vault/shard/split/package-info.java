/** Moves a hash class from a parent shard to a new child while both run. */
package com.vadelma.vault.shard.split;
