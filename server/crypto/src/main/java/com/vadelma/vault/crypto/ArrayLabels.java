package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;

/**
 * The labels of one shard's extents and items at one provider: AES-256 of one block, under a key of
 * their own. So no label is common to two providers or shards. The key derives from the index
 * secret, so a listing can be decoded without the directory. Not thread-safe.
 *
 * <pre>
 * id: epoch (8) | counter (5) | index (3)
 * </pre>
 *
 * <p>Ids and labels are pairs of big-endian words. One in 2^24 invented labels decodes to the id of
 * an extent, so a label alone proves nothing. A second one with the same epoch and counter does: a
 * guess matches those with probability 2^-104.
 */
public final class ArrayLabels {
  private static final int INDEX_BITS = 24;
  private static final int COUNTER_BITS = Long.SIZE - INDEX_BITS;
  private static final String SINGLE_BLOCK_AES = "AES/ECB/NoPadding";

  /** The index in the id of an extent itself. Items have lower ones. */
  public static final int EXTENT_INDEX = (1 << INDEX_BITS) - 1;

  private static final int OWNER_INDEX = EXTENT_INDEX - 1;

  /** Like {@link #EXTENT_INDEX}, for an extent of the directory's backup. */
  public static final int BACKUP_INDEX = EXTENT_INDEX - 2;

  private final Cipher encryptor;
  private final Cipher decryptor;
  private final long owner;

  public ArrayLabels(Keyring keyring, int shard, int provider) {
    SecretKey key = keyring.deriveIndexKey("array-label/" + shard + "/" + provider, "AES");
    encryptor = Ciphers.createInitializedCipher(SINGLE_BLOCK_AES, Cipher.ENCRYPT_MODE, key);
    decryptor = Ciphers.createInitializedCipher(SINGLE_BLOCK_AES, Cipher.DECRYPT_MODE, key);
    long[] ownerWords = {0, OWNER_INDEX};
    transformWords(encryptor, ownerWords);
    owner = ownerWords[0];
  }

  /** Returns the second word of an id. */
  public static long packIndex(long counter, int index) {
    if (counter >>> COUNTER_BITS != 0 || index >>> INDEX_BITS != 0) {
      throw new IllegalArgumentException(
          "counter %d or index %d exceeds its field".formatted(counter, index));
    }
    return counter << INDEX_BITS | index;
  }

  public static long getCounter(long secondWord) {
    return secondWord >>> INDEX_BITS;
  }

  public static int getIndex(long secondWord) {
    return (int) secondWord & EXTENT_INDEX;
  }

  /** Returns the value that groups these extents, and no document, in a listing. */
  public long getOwner() {
    return owner;
  }

  /** Replaces each id in {@code words} by its label. */
  public void encodeIds(long[] words) {
    transformWords(encryptor, words);
  }

  /** Replaces each label in {@code words} by its id. An invented label yields a random id. */
  public void decodeLabels(long[] words) {
    transformWords(decryptor, words);
  }

  private static void transformWords(Cipher cipher, long[] words) {
    var input = ByteBuffer.allocate(words.length * Long.BYTES);
    input.asLongBuffer().put(words);
    ByteBuffer.wrap(Ciphers.transformBytes(cipher, input.array())).asLongBuffer().get(words);
  }
}
