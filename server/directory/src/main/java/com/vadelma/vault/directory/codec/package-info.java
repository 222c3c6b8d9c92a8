/** The encoding of log entries. */
package com.vadelma.vault.directory.codec;
