/**
 * The forms of a leader's parts with one privacy mechanism switched off. A control run with one of
 * them shows that the leakage suite can detect what the mechanism hides. No node has these classes.
 */
package com.vadelma.vault.simulation.controls;
