package com.vadelma.vault.shard.store.oblivious;

import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.ChaCha20ParameterSpec;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Computes labels, seals slots and expands pads. Not thread-safe.
 *
 * <pre>
 * label: AES of generation (8) | index (8)
 * item:  AES-GCM of the share, with the nonce generation (8) | index (4)
 * pad:   ChaCha20 under SHA-256 of (1 | link); the next link is SHA-256 of (0 | link)
 * </pre>
 */
final class SlotCipher {
  static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SecretKeySpec itemKey;
  private final Cipher labelCipher;
  private final Cipher itemCipher;
  private final Cipher padCipher;
  private final MessageDigest digest;

  SlotCipher(byte[] labelKey, byte[] itemKey) {
    this.itemKey = new SecretKeySpec(itemKey, "AES");
    try {
      labelCipher = Cipher.getInstance("AES/ECB/NoPadding");
      labelCipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(labelKey, "AES"));
      itemCipher = Cipher.getInstance("AES/GCM/NoPadding");
      padCipher = Cipher.getInstance("ChaCha20");
      digest = MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks a required cipher", e);
    }
  }

  Label computeLabel(long generation, int index) {
    try {
      return Label.fromBytes(labelCipher.doFinal(new Label(generation, index).toBytes()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES failed", e);
    }
  }

  /** Seals or opens {@code input}, according to the {@link Cipher} constant {@code mode}. */
  byte[] transformItem(int mode, long generation, int index, byte[] input) {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(generation).putInt(index).array();
    try {
      itemCipher.init(mode, itemKey, new GCMParameterSpec(TAG_BITS, nonce));
      return itemCipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "a slot of generation " + generation + " is not authentic", e);
    }
  }

  byte[] computeNextLink(byte[] link) {
    digest.update((byte) 0);
    return digest.digest(link);
  }

  /** Returns {@code input} XOR the pad of {@code link}. */
  byte[] applyPad(byte[] link, byte[] input) {
    digest.update((byte) 1);
    try {
      // Each pad is expanded twice, and ENCRYPT_MODE rejects a repeated key and nonce.
      padCipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(digest.digest(link), "ChaCha20"),
          new ChaCha20ParameterSpec(new byte[NONCE_BYTES], 0));
      return padCipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("ChaCha20 failed", e);
    }
  }
}
