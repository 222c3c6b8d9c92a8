package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import javax.crypto.Mac;
import javax.crypto.SecretKey;

/** HMAC-SHA256 under a key derived for one purpose. Not thread-safe: use one per thread. */
public final class KeyedHash {
  private final Mac mac;
  private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);

  /**
   * Derives the key of {@code purpose} from the index secret, so key rotation does not change it.
   */
  public KeyedHash(Keyring keyring, String purpose) {
    mac = Ciphers.createHmac(deriveKey(keyring, purpose).getEncoded());
  }

  /** Returns the HMAC key of {@code purpose}, which reveals no other key. */
  public static SecretKey deriveKey(Keyring keyring, String purpose) {
    return keyring.deriveIndexKey("hash/" + purpose, Ciphers.HMAC_ALGORITHM);
  }

  /** Returns the 32-byte hash of {@code parts}, each prefixed with its length. */
  public ByteBuffer computeHash(byte[]... parts) {
    for (byte[] part : parts) {
      mac.update(length.putInt(0, part.length).array());
      mac.update(part);
    }
    return ByteBuffer.wrap(mac.doFinal());
  }
}
