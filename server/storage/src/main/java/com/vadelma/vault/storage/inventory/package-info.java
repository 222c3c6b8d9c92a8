/** Compares the nodes' listings with the directory, and deletes what it has released. */
package com.vadelma.vault.storage.inventory;
