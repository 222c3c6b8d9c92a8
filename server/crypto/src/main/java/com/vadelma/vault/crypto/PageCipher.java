package com.vadelma.vault.crypto;

import org.jspecify.annotations.Nullable;

/**
 * Seals and opens fixed-size pages. A page opens only under the id with which it was sealed, and is
 * {@link #TAG_BYTES} longer than its {@link PageCodec} plaintext. Not thread-safe, unless an
 * implementation says so.
 */
public interface PageCipher {
  int TAG_BYTES = 16;

  byte[] sealPage(long pageId, byte[] plaintext);

  /** Returns the plaintext, or null if {@code page} does not authenticate as {@code pageId}. */
  byte @Nullable [] openPage(long pageId, byte[] page);
}
