/**
 * One gateway's replica of a shard, and the leader that runs on it while the gateway leads.
 *
 * <p>This package only creates and connects the others, which depend in one direction: {@code api},
 * {@code core}, {@code store}, {@code records}, {@code rounds}. It is the only one that knows both
 * records and storage nodes.
 */
package com.vadelma.vault.shard;
