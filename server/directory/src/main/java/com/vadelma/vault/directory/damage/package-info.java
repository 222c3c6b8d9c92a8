/** Slots that a provider has lost or forged, and the blocks that lack their contents. */
package com.vadelma.vault.directory.damage;
