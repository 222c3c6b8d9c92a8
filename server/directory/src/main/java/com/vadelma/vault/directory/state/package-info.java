/** The replicated state machine of one shard of the oblivious engine. */
package com.vadelma.vault.directory.state;
