/** Fetches, stores and deletes, from their arrival to their answer. */
package com.vadelma.vault.engine.records;
