package com.vadelma.vault.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * The page cipher of format version 1, which release 0.1.0 wrote: AES-256-GCM with the page id as
 * nonce. Sealing a page id twice reveals the XOR of the plaintexts, so no new extent uses it.
 *
 * <pre>
 * page: ciphertext of the {@link PageCodec} plaintext | GCM tag (16)
 * </pre>
 */
public final class GcmPageCipher implements PageCipher {
  private final SecretKey key;
  private final Cipher cipher = Ciphers.createGcmCipher();

  /** Uses the key of {@code kind} (see {@link ItemId}), {@code shard} and {@code epoch}. */
  public GcmPageCipher(Keyring keyring, int generation, int kind, int shard, long epoch) {
    key = keyring.deriveGenerationKey(generation, "page/" + kind + "/" + shard + "/" + epoch);
  }

  @Override
  public byte[] sealPage(long pageId, byte[] plaintext) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, Ciphers.createGcmParameters(pageId));
      return cipher.doFinal(plaintext);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("sealing page " + pageId + " failed", e);
    }
  }

  @Override
  public byte @Nullable [] openPage(long pageId, byte[] page) {
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, Ciphers.createGcmParameters(pageId));
      return cipher.doFinal(page);
    } catch (AEADBadTagException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("opening page " + pageId + " failed", e);
    }
  }
}
