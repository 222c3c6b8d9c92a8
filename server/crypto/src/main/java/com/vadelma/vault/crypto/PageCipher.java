package com.vadelma.vault.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens the fixed-size pages of one shard and epoch with AES-256-GCM.
 *
 * <p>The page id is the nonce, so a page opens only as the page that the directory names. The
 * caller must seal each page id at most once. A page reveals only its fixed size. Not thread-safe.
 *
 * <pre>
 * page: ciphertext of the {@link PageCodec} plaintext | GCM tag (16)
 * </pre>
 */
public final class PageCipher {
  static final int TAG_BYTES = Ciphers.GCM_TAG_BYTES;

  private final SecretKey key;
  private final Cipher cipher = Ciphers.createGcmCipher();

  /** Uses the key of {@code kind} (see {@link ItemId}), {@code shard} and {@code epoch}. */
  public PageCipher(Keyring keyring, int generation, int kind, int shard, long epoch) {
    key = keyring.deriveGenerationKey(generation, "page/" + kind + "/" + shard + "/" + epoch);
  }

  public byte[] sealPage(long pageId, byte[] plaintext) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, Ciphers.createGcmParameters(pageId));
      return cipher.doFinal(plaintext);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("sealing page " + pageId + " failed", e);
    }
  }

  /** Returns the plaintext, or null if {@code page} does not authenticate as {@code pageId}. */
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
