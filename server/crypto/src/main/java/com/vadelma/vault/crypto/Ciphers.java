package com.vadelma.vault.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;

/** Creates JDK ciphers. Their checked exceptions mean a broken JDK or a bug, so they are fatal. */
final class Ciphers {
  private Ciphers() {}

  static Cipher createCipher(String transformation) {
    try {
      return Cipher.getInstance(transformation);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(transformation + " is unavailable", e);
    }
  }

  /**
 * Runs {@code cipher}, which must have been initialized, over all of {@code input}.
 */
  static byte[] transformBytes(Cipher cipher, byte[] input) {
    try {
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(cipher.getAlgorithm() + " failed", e);
    }
  }

  static Cipher createInitializedCipher(String transformation, int mode, SecretKey key) {
    Cipher cipher = createCipher(transformation);
    try {
      cipher.init(mode, key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(transformation + " rejected its key", e);
    }
    return cipher;
  }
}
