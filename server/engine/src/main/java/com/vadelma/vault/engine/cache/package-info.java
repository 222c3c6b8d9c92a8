/** The leader's blocks: those that are pinned, and the recently used ones. */
package com.vadelma.vault.engine.cache;
