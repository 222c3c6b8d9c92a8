/** The seeded simulation of a shard, and the count of its costs in virtual time. */
package com.vadelma.vault.simulation;
