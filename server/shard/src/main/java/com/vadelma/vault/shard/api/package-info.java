/** What a gateway uses of a shard: operations, outcomes, status, metrics and the record cache. */
package com.vadelma.vault.shard.api;
