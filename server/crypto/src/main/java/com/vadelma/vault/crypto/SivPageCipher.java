package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The page cipher of format version 2: AES-256-SIV with the page id as associated data.
 *
 * <p>If a page id is sealed twice, as after the restore of a memory image, the two pages reveal
 * only whether their plaintexts are equal. Both authenticate.
 *
 * <pre>
 * page: synthetic IV (16) | ciphertext
 * </pre>
 */
public final class SivPageCipher implements PageCipher {
  private final AesSiv cipher;

  /** Uses the key of the pages of records of {@code shard} and {@code epoch}. */
  public SivPageCipher(Keyring keyring, int generation, int shard, long epoch) {
    this(
        keyring.deriveGenerationBytes(
            generation, "page-siv/" + shard + "/" + epoch, AesSiv.KEY_BYTES));
  }

  SivPageCipher(byte[] key) {
    cipher = new AesSiv(key);
  }

  @Override
  public byte[] sealPage(long pageId, byte[] plaintext) {
    return cipher.sealMessage(encodePageId(pageId), plaintext);
  }

  @Override
  public byte @Nullable [] openPage(long pageId, byte[] page) {
    return cipher.openMessage(encodePageId(pageId), page);
  }

  private static byte[] encodePageId(long pageId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(pageId).array();
  }
}
