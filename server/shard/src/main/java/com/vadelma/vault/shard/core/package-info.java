/**
 * What all parts of a leader share: its thread and clock, the directory log and the barrier. It
 * gives out no key, record or storage node.
 */
package com.vadelma.vault.shard.core;
