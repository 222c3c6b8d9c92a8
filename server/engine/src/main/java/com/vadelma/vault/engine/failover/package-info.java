/** How a new leader restores the pinned blocks. */
package com.vadelma.vault.engine.failover;
