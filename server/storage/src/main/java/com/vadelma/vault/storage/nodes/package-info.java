/** The requests to storage nodes, the health that their replies show, and placement. */
package com.vadelma.vault.storage.nodes;
