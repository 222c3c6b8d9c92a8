/** What all parts of a leader share: its thread and clock, the Raft log and the barrier. */
package com.vadelma.vault.engine.core;
