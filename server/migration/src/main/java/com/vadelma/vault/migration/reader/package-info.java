/** Reads the Raft logs, backups and pages of releases 0.1.0 to 0.4.0. It writes nothing. */
package com.vadelma.vault.migration.reader;
