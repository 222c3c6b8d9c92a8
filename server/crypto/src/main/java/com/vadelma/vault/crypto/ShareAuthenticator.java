package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Authenticates single shares of one shard, epoch and provider with a MAC, so that a forged share
 * is detected without the other three. See journal/faulty-providers.md.
 *
 * <p>The MAC is AES-256-GMAC. The slot is the nonce, so the caller must write at most one share for
 * each slot. Without the key, a MAC looks as random as its share. Not thread-safe.
 *
 * <pre>
 * item: share | MAC (16)
 * </pre>
 */
public final class ShareAuthenticator {
  public static final int MAC_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  private final SecretKey key;
  private final Cipher cipher = Ciphers.createCipher("AES/GCM/NoPadding");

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
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, slot);
      cipher.updateAAD(items, offset, shareBytes);
      cipher.doFinal(items, offset + shareBytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("computing the MAC of slot " + slot + " failed", e);
    }
  }

  /** Returns whether {@code item} was written for {@code slot}. */
  public boolean isAuthentic(long slot, byte[] item) {
    int shareBytes = item.length - MAC_BYTES;
    if (shareBytes < 0) {
      return false;
    }
    try {
      initializeCipher(Cipher.DECRYPT_MODE, slot);
      cipher.updateAAD(item, 0, shareBytes);
      cipher.doFinal(item, shareBytes, MAC_BYTES);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("verifying the MAC of slot " + slot + " failed", e);
    }
  }

  private void initializeCipher(int mode, long slot) throws GeneralSecurityException {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(slot).array();
    cipher.init(mode, key, new GCMParameterSpec(MAC_BYTES * Byte.SIZE, nonce));
  }
}
