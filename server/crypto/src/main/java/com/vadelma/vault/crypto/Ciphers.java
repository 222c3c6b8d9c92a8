package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Creates JDK ciphers. Their checked exceptions mean a broken JDK or a bug, so they are fatal. */
final class Ciphers {
  static final String HMAC_ALGORITHM = "HmacSHA256";
  static final int GCM_TAG_BYTES = 16;
  private static final int GCM_NONCE_BYTES = 12;

  private Ciphers() {}

  static Cipher createGcmCipher() {
    return createCipher("AES/GCM/NoPadding");
  }

  /** Returns the parameters for a full-length tag and the nonce: {@code counter}, then zeros. */
  static GCMParameterSpec createGcmParameters(long counter) {
    byte[] nonce = ByteBuffer.allocate(GCM_NONCE_BYTES).putLong(counter).array();
    return new GCMParameterSpec(GCM_TAG_BYTES * Byte.SIZE, nonce);
  }

  static Cipher createCipher(String transformation) {
    try {
      return Cipher.getInstance(transformation);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(transformation + " is unavailable", e);
    }
  }

  static Mac createHmac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(HMAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, HMAC_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(HMAC_ALGORITHM + " is unavailable", e);
    }
  }

  static Mac copyMac(Mac mac) {
    try {
      return (Mac) mac.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(mac.getAlgorithm() + " cannot be copied", e);
    }
  }

  /** Returns {@code length} bytes of HKDF-Expand with SHA-256. */
  static byte[] expandSecret(byte[] secret, byte[] info, int length) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(
              HKDFParameterSpec.expandOnly(new SecretKeySpec(secret, "Generic"), info, length));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HKDF-SHA256 failed", e);
    }
  }

  /** Runs {@code cipher}, which must have been initialized, over all of {@code input}. */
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
