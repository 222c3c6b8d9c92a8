/** Collections without an object per element, whose snapshots are copy-on-write. */
package com.vadelma.vault.directory.tables;
