package com.vadelma.vault.common;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-GCM under a key from PBKDF2-HMAC-SHA256. The header is authenticated. The length of the
 * secret is not hidden, and a guessable passphrase can be found offline.
 *
 * <pre>
 * format version (4) | salt (16) | nonce (12) | ciphertext | tag (16)
 * </pre>
 */
final class PassphraseCipher {
  private static final int FORMAT_VERSION = 1;
  private static final int ITERATION_COUNT = 600_000;
  private static final int SALT_OFFSET = Integer.BYTES;
  private static final int NONCE_OFFSET = SALT_OFFSET + 16;
  private static final int HEADER_BYTES = NONCE_OFFSET + 12;
  private static final int TAG_BYTES = 16;

  private PassphraseCipher() {}

  static byte[] encrypt(char[] passphrase, byte[] secret) {
    byte[] output = new byte[HEADER_BYTES + secret.length + TAG_BYTES];
    new SecureRandom().nextBytes(output);
    ByteBuffer.wrap(output).putInt(FORMAT_VERSION);
    try {
      createCipher(Cipher.ENCRYPT_MODE, passphrase, output)
          .doFinal(secret, 0, secret.length, output, HEADER_BYTES);
      return output;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  /** Returns empty if the passphrase is wrong or {@code wrapped} is corrupt. */
  static Optional<byte[]> decrypt(char[] passphrase, byte[] wrapped) {
    if (wrapped.length < HEADER_BYTES + TAG_BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          createCipher(Cipher.DECRYPT_MODE, passphrase, wrapped)
              .doFinal(wrapped, HEADER_BYTES, wrapped.length - HEADER_BYTES));
    } catch (AEADBadTagException e) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  private static Cipher createCipher(int mode, char[] passphrase, byte[] header)
      throws GeneralSecurityException {
    byte[] salt = Arrays.copyOfRange(header, SALT_OFFSET, NONCE_OFFSET);
    byte[] key =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(new PBEKeySpec(passphrase, salt, ITERATION_COUNT, 256))
            .getEncoded();
    var cipher = Cipher.getInstance("AES/GCM/NoPadding");
    var nonce =
        new GCMParameterSpec(
            TAG_BYTES * Byte.SIZE, header, NONCE_OFFSET, HEADER_BYTES - NONCE_OFFSET);
    cipher.init(mode, new SecretKeySpec(key, "AES"), nonce);
    cipher.updateAAD(header, 0, HEADER_BYTES);
    return cipher;
  }
}
