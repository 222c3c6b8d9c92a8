/** Partitions, the public sizes, and the plans of jobs. */
package com.vadelma.vault.directory.schedule;
