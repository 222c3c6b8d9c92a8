/** Connects the directory and its leader to the backup at the providers, and recovers from it. */
package com.vadelma.vault.engine.backup;
