/** The commands of the oblivious engine's directory, and their results. */
package com.vadelma.vault.directory.commands;
