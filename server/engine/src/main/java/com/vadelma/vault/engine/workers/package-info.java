/** Runs a leader's jobs in other processes. journal/workers.md has the design. */
package com.vadelma.vault.engine.workers;
