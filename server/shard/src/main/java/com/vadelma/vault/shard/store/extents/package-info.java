/** Names, opens, checks, repairs and deletes extents, and keeps the pool of their unused pads. */
package com.vadelma.vault.shard.store.extents;
