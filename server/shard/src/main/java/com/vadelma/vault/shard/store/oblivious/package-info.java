/**
 * An experimental block store whose traffic depends only on volumes. Its positions and keys exist
 * only in the leader's memory, so a change of leader loses all records. See
 * journal/oblivious-store.md.
 */
package com.vadelma.vault.shard.store.oblivious;
