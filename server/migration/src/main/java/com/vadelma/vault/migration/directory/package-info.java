/** The state machine of releases 0.1.0 to 0.4.0, which replays their Raft logs and backups. */
package com.vadelma.vault.migration.directory;
