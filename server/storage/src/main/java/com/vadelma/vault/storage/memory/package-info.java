/** Providers and a clock in memory, for tests and for the warm-up of the JIT compiler. */
package com.vadelma.vault.storage.memory;
