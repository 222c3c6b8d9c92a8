/** Finds the extents that must be rewritten, and estimates the space that providers have left. */
package com.vadelma.vault.storage.repair;
