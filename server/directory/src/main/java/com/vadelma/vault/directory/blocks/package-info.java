/** Blocks, the arrays that hold their shares, and the steps that move them. */
package com.vadelma.vault.directory.blocks;
