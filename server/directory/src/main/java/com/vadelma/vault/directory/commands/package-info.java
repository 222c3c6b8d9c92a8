/** The commands of a shard's directory, and their results. */
package com.vadelma.vault.directory.commands;
