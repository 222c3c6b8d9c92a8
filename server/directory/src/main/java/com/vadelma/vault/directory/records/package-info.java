/** Records, uploads and idempotency keys. */
package com.vadelma.vault.directory.records;
