package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Authenticates single shares of one shard, epoch and provider with a MAC, so that a forged share
 * is detected without the other three. See journal/faulty-providers.md.
 *
 * <p>The MAC is the AES-256-GCM tag of the share, without the ciphertext. The JDK computes that in
 * half the time of GMAC, for which it copies the input.
 *
 * <p>The slot is the nonce, so the caller must write at most one share for each slot. Without the
 * key, a MAC looks as random as its share. Not thread-safe.
 *
 * <pre>
 * item: share | MAC (16)
 * </pre>
 */
public final class ShareAuthenticator {
  public static final int MAC_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final String TRANSFORMATION = "AES/GCM/NoPadding";

  private final SecretKey key;
  private Cipher cipher = Ciphers.create(TRANSFORMATION);
  private byte[] lastNonce = {};
  private byte[] scratch = {};

  public ShareAuthenticator(Keyring keyring, int generation, int shard, long epoch, int provider) {
    key =
        keyring.deriveGenerationKey(
            generation, "share-mac/" + shard + "/" + epoch + "/" + provider);
  }

  /**
   * Overwrites the end of the {@code itemBytes} bytes at {@code offset} with the MAC of the rest.
   */
  public void writeMac(long slot, byte[] items, int offset, int itemBytes) {
    int shareBytes = itemBytes - MAC_BYTES;
    encryptToScratch(slot, items, offset, shareBytes);
    System.arraycopy(scratch, shareBytes, items, offset + shareBytes, MAC_BYTES);
  }

  /** Returns whether {@code item} was written for {@code slot}. */
  public boolean isAuthentic(long slot, byte[] item) {
    int shareBytes = item.length - MAC_BYTES;
    if (shareBytes < 0) {
      return false;
    }
    encryptToScratch(slot, item, 0, shareBytes);
    return MessageDigest.isEqual(
        Arrays.copyOfRange(scratch, shareBytes, item.length),
        Arrays.copyOfRange(item, shareBytes, item.length));
  }

  private void encryptToScratch(long slot, byte[] input, int offset, int length) {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(slot).array();
    if (Arrays.equals(nonce, lastNonce)) {
      // A Cipher rejects its previous nonce. A verification may repeat it: its output stays here.
      cipher = Ciphers.create(TRANSFORMATION);
    }
    lastNonce = nonce;
    if (scratch.length < length + MAC_BYTES) {
      scratch = new byte[length + MAC_BYTES];
    }
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(MAC_BYTES * Byte.SIZE, nonce));
      cipher.doFinal(input, offset, length, scratch, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("computing the MAC of slot " + slot + " failed", e);
    }
  }
}
