package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens the fixed-size pages of one shard and epoch with AES-256-GCM.
 *
 * <p>The page id is the nonce, so a page opens only as the page that the directory names. The
 * caller must seal each page id at most once. A page reveals only its fixed size. Not thread-safe.
 *
 * <pre>
 * plaintext: format version (1) | entry count (2) | entries | zeros
 * entry:     id length (2) | data length (2) | version (8) | fragment index (4) | id | data
 * page:      ciphertext | GCM tag (16)
 * </pre>
 */
public final class PageCipher {
  private static final byte FORMAT_VERSION = 2;
  private static final int HEADER_BYTES = 3;
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  private final SecretKey key;
  private final Cipher cipher = Ciphers.create("AES/GCM/NoPadding");

  /** Uses the key of {@code kind} (see {@link ItemId}), {@code shard} and {@code epoch}. */
  public PageCipher(Keyring keyring, int generation, int kind, int shard, long epoch) {
    key = keyring.deriveGenerationKey(generation, "page/" + kind + "/" + shard + "/" + epoch);
  }

  /**
   * Returns the bytes of a page that entries, with their headers, may fill. A page of records is
   * sealed without the bytes that {@link ShareAuthenticator} adds to its shares.
   */
  public static int getCapacity(int pageBytes) {
    return pageBytes - HEADER_BYTES - TAG_BYTES - ShareAuthenticator.MAC_BYTES;
  }

  /** Returns the most data that one entry holds; a larger record is split into fragments. */
  public static int getFragmentCapacity(int pageBytes, int idLength) {
    return getCapacity(pageBytes) - PageEntry.HEADER_BYTES - idLength;
  }

  /** Returns the page of {@code pageBytes} bytes that holds {@code entries}. */
  public byte[] sealPage(long pageId, List<PageEntry> entries, int pageBytes) {
    var plaintext = ByteBuffer.allocate(pageBytes - TAG_BYTES);
    plaintext.put(FORMAT_VERSION).putChar((char) entries.size());
    for (PageEntry entry : entries) {
      plaintext.putChar((char) entry.id().length).putChar((char) entry.data().length);
      plaintext.putLong(entry.version()).putInt(entry.fragmentIndex());
      plaintext.put(entry.id()).put(entry.data());
    }
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, createNonce(pageId));
      return cipher.doFinal(plaintext.array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("sealing page " + pageId + " failed", e);
    }
  }

  /** Returns the entries, or null if {@code page} does not authenticate as {@code pageId}. */
  public @Nullable List<PageEntry> openPage(long pageId, byte[] page) {
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, createNonce(pageId));
      return parseEntries(ByteBuffer.wrap(cipher.doFinal(page)));
    } catch (AEADBadTagException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("opening page " + pageId + " failed", e);
    }
  }

  private static List<PageEntry> parseEntries(ByteBuffer plaintext) {
    byte formatVersion = plaintext.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException("page format version " + formatVersion + " is unsupported");
    }
    int count = plaintext.getChar();
    var entries = new ArrayList<PageEntry>(count);
    for (int index = 0; index < count; index++) {
      int idLength = plaintext.getChar();
      int dataLength = plaintext.getChar();
      long version = plaintext.getLong();
      int fragmentIndex = plaintext.getInt();
      byte[] id = readBytes(plaintext, idLength);
      entries.add(new PageEntry(id, version, fragmentIndex, readBytes(plaintext, dataLength)));
    }
    return entries;
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private static GCMParameterSpec createNonce(long pageId) {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(pageId).array();
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce);
  }
}
