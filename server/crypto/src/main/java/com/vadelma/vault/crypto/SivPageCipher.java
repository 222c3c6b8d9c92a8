package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The page cipher of format version 2: AES-256-SIV with the page id as associated data.
 *
 * <p>If a page id is sealed twice, as after the restore of a memory image, the two pages reveal
 * only whether their plaintexts are equal. Both authenticate. Thread-safe.
 *
 * <pre>
 * page: synthetic IV (16) | ciphertext
 * </pre>
 */
public final class SivPageCipher implements PageCipher {
  private final byte[] key;

  /** Unlike the values of a ThreadLocal, these become unreachable together with the key. */
  private final Map<Thread, AesSiv> ciphersByThread = new ConcurrentHashMap<>();

  /** Uses the key of the pages of records of {@code shard} and {@code epoch}. */
  public SivPageCipher(Keyring keyring, int generation, int shard, long epoch) {
    this(
        keyring.deriveGenerationBytes(
            generation, "page-siv/" + shard + "/" + epoch, AesSiv.KEY_BYTES));
  }

  SivPageCipher(byte[] key) {
    this.key = key;
  }

  private AesSiv getCipher() {
    return ciphersByThread.computeIfAbsent(Thread.currentThread(), _ -> new AesSiv(key));
  }

  @Override
  public byte[] sealPage(long pageId, byte[] plaintext) {
    return getCipher().sealMessage(encodePageId(pageId), plaintext);
  }

  @Override
  public byte @Nullable [] openPage(long pageId, byte[] page) {
    return getCipher().openMessage(encodePageId(pageId), page);
  }

  private static byte[] encodePageId(long pageId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(pageId).array();
  }
}
