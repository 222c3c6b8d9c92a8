/** When rounds leave, how large they are, and the reading of their slots. */
package com.vadelma.vault.engine.rounds;
