package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens the pages of one backup extent. Not thread-safe.
 *
 * <p>An extent's name has only 56 random bits, and a shard creates extents all the time. So each
 * page has its own key, which also depends on a salt of 128 random bits. The salt takes the 16
 * bytes that a page of records leaves for the MAC of its shares, so both hold as much.
 *
 * <p>The key derivation label is the format version: a version field in the clear would let
 * colluding providers recognize the shares of one page.
 *
 * <pre>
 * page: salt (16) | page of {@link SivPageCipher}
 * key:  HKDF-Expand(secret of the generation, shard and epoch; info = salt)
 * </pre>
 */
public final class BackupCipher {
  public static final int SALT_BYTES = 16;

  private final byte[] extentSecret;

  /** Opens the pages of release 0.1.0, which have no salt. */
  private final PageCipher firstFormatCipher;

  public BackupCipher(Keyring keyring, int generation, int shard, long epoch) {
    extentSecret =
        keyring.deriveGenerationBytes(
            generation, "backup-siv/" + shard + "/" + epoch, Keyring.SECRET_BYTES);
    firstFormatCipher = new GcmPageCipher(keyring, generation, ItemId.KIND_BACKUP, shard, epoch);
  }

  /** Seals {@code plaintext} with a salt from {@code random}, which must be a secure generator. */
  public byte[] sealPage(long pageId, byte[] plaintext, RandomGenerator random) {
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    byte[] sealed = createCipher(salt).sealPage(pageId, plaintext);
    return ByteBuffer.allocate(SALT_BYTES + sealed.length).put(salt).put(sealed).array();
  }

  /**
   * Returns the plaintext, or null if {@code page} authenticates as {@code pageId} in no format.
   */
  public byte @Nullable [] openPage(long pageId, byte[] page) {
    if (page.length < SALT_BYTES) {
      return null;
    }
    byte[] plaintext =
        createCipher(Arrays.copyOf(page, SALT_BYTES))
            .openPage(pageId, Arrays.copyOfRange(page, SALT_BYTES, page.length));
    return plaintext != null ? plaintext : firstFormatCipher.openPage(pageId, page);
  }

  private PageCipher createCipher(byte[] salt) {
    return new SivPageCipher(Ciphers.expandSecret(extentSecret, salt, AesSiv.KEY_BYTES));
  }
}
