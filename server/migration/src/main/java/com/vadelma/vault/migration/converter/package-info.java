/** Stores the records of a stopped paged cluster with the oblivious engine, and commits that. */
package com.vadelma.vault.migration.converter;
