package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Seals the position of a query with AES-SIV, so that a client can neither read nor forge it, nor
 * use it with another index key. It reveals whether two cursors are equal. Not thread-safe.
 */
public final class CursorCipher {
  private final AesSiv cipher;

  /** Uses only the index secret of {@code keyring}, so a cursor survives a key rotation. */
  public CursorCipher(Keyring keyring) {
    cipher =
        new AesSiv(
            ByteBuffer.allocate(AesSiv.KEY_BYTES)
                .put(KeyedHash.deriveKey(keyring, "cursor-mac").getEncoded())
                .put(KeyedHash.deriveKey(keyring, "cursor-cipher").getEncoded())
                .array());
  }

  /** Returns a text that needs no escapes in a URL or in JSON. */
  public String sealCursor(String indexKey, byte[] position) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(cipher.sealMessage(IndexKeys.encodeKey(indexKey), position));
  }

  /** Returns the position, or null unless {@code cursor} was sealed for {@code indexKey}. */
  public byte @Nullable [] openCursor(String indexKey, String cursor) {
    byte[] sealed;
    try {
      sealed = Base64.getUrlDecoder().decode(cursor);
    } catch (IllegalArgumentException _) {
      return null;
    }
    return cipher.openMessage(IndexKeys.encodeKey(indexKey), sealed);
  }
}
