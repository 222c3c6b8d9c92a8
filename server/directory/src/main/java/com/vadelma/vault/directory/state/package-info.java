/** The replicated state machine of one shard. */
package com.vadelma.vault.directory.state;
