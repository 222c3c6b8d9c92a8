package com.vadelma.vault.crypto;

import javax.crypto.Cipher;
import javax.crypto.SecretKey;

/**
 * Turns item ids into one provider's labels: AES-256 of one block, under that provider's key.
 *
 * <p>AES is a permutation, so distinct ids never share a label. Without the keys, labels reveal
 * nothing of their ids or of another provider's labels. Not thread-safe.
 */
public final class LabelCipher {
  private static final String SINGLE_BLOCK_AES = "AES/ECB/NoPadding";

  private final Cipher encryptor;
  private final Cipher decryptor;

  private LabelCipher(SecretKey key) {
    encryptor = Ciphers.createInitializedCipher(SINGLE_BLOCK_AES, Cipher.ENCRYPT_MODE, key);
    decryptor = Ciphers.createInitializedCipher(SINGLE_BLOCK_AES, Cipher.DECRYPT_MODE, key);
  }

  /** Returns the cipher of share labels, whose key changes with the generation. */
  public static LabelCipher forShares(Keyring keyring, int generation, int provider) {
    return new LabelCipher(keyring.deriveGenerationKey(generation, "label/" + provider));
  }

  /**
   * Returns the cipher of extent labels. Its key never changes, so a listing can be decoded without
   * the directory.
   */
  public static LabelCipher forExtents(Keyring keyring, int provider) {
    return new LabelCipher(keyring.deriveIndexKey("extent/" + provider, "AES"));
  }

  /** Returns the 16-byte label of {@code id}. */
  public byte[] computeLabel(ItemId id) {
    return Ciphers.transformBytes(encryptor, id.toBytes());
  }

  /**
   * Returns the concatenated labels of {@code count} ids, whose sequences start at {@code first}.
   */
  public byte[] computeLabels(ItemId first, int count) {
    return Ciphers.transformBytes(encryptor, first.toConsecutiveBlocks(count));
  }

  /** Inverts {@link #computeLabel}. A forged label yields a random id. */
  public ItemId decodeLabel(byte[] label) {
    return ItemId.fromBytes(Ciphers.transformBytes(decryptor, label));
  }
}
