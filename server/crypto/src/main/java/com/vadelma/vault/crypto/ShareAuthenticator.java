package com.vadelma.vault.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;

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
  public static final int MAC_BYTES = Ciphers.GCM_TAG_BYTES;

  private final SecretKey key;
  private final Cipher cipher = Ciphers.createGcmCipher();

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
      cipher.init(Cipher.ENCRYPT_MODE, key, Ciphers.createGcmParameters(slot));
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
      cipher.init(Cipher.DECRYPT_MODE, key, Ciphers.createGcmParameters(slot));
      cipher.updateAAD(item, 0, shareBytes);
      cipher.doFinal(item, shareBytes, MAC_BYTES);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("verifying the MAC of slot " + slot + " failed", e);
    }
  }
}
