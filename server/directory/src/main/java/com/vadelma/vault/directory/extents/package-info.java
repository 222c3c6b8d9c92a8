/** Names and layouts of what a shard stores at providers. Nothing here names a record or block. */
package com.vadelma.vault.directory.extents;
