/** The write-ahead log: its extents, their pads, and the batches that make stores durable. */
package com.vadelma.vault.engine.log;
