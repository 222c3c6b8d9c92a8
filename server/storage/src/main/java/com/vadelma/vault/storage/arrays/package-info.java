/** Reads and writes slots by position. Nothing here knows which slots hold shares of records. */
package com.vadelma.vault.storage.arrays;
