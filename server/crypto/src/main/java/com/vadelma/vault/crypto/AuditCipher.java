package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;

/**
 * Encrypts the blocks of the audit log with AES-256-CTR. It hides everything but their length, and
 * authenticates nothing: the log's hash chain covers the ciphertext. The key derives from the index
 * secret, so archived logs stay readable after a key retirement. Not thread-safe.
 *
 * <pre>
 * random initial counter (16) | ciphertext
 * </pre>
 */
public final class AuditCipher {
  private static final int COUNTER_BYTES = 16;

  private final Cipher cipher = Ciphers.createCipher("AES/CTR/NoPadding");
  private final SecureRandom random = new SecureRandom();
  private final SecretKey key;

  public AuditCipher(Keyring keyring) {
    key = keyring.deriveIndexKey("audit-events", "AES");
  }

  public byte[] encryptBlock(byte[] plaintext) {
    byte[] counter = new byte[COUNTER_BYTES];
    random.nextBytes(counter);
    return ByteBuffer.allocate(COUNTER_BYTES + plaintext.length)
        .put(counter)
        .put(applyKeystream(counter, plaintext, 0))
        .array();
  }

  /** Decrypts a result of {@link #encryptBlock} that the caller has authenticated. */
  public byte[] decryptBlock(byte[] block) {
    return applyKeystream(Arrays.copyOf(block, COUNTER_BYTES), block, COUNTER_BYTES);
  }

  private byte[] applyKeystream(byte[] counter, byte[] input, int offset) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      return cipher.doFinal(input, offset, input.length - offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR failed", e);
    }
  }
}
