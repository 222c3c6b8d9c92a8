package com.vadelma.vault.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;

/**
 * The share MAC of format version 1, which release 0.1.0 wrote: AES-256-GMAC with the slot as
 * nonce. Two shares for one slot reveal the hash key, so no new extent uses it.
 */
public final class GmacShareAuthenticator implements ShareAuthenticator {
  private final SecretKey key;
  private final Cipher cipher = Ciphers.createGcmCipher();

  public GmacShareAuthenticator(
      Keyring keyring, int generation, int shard, long epoch, int provider) {
    key =
        keyring.deriveGenerationKey(
            generation, "share-mac/" + shard + "/" + epoch + "/" + provider);
  }

  @Override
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

  @Override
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
