/** Decides when arrays are rewritten outside their schedule, and whether a shard may grow. */
package com.vadelma.vault.engine.refresh;
