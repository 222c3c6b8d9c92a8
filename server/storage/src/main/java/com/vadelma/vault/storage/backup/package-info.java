/**
 * The directory's backup at the providers, and its recovery. The directory's log entries and
 * snapshots are opaque bytes here. journal/oblivious-backup.md gives the reasons for the design.
 */
package com.vadelma.vault.storage.backup;
