/** The seeded simulation of the oblivious engine, and the count of its costs in virtual time. */
package com.vadelma.vault.simulation.oblivious;
