package com.vadelma.vault.crypto;

import static com.vadelma.vault.crypto.AesCmac.BLOCK_BYTES;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-SIV (RFC 5297) with one string of associated data. The IV is a MAC of all input, so equal
 * associated data reveals only whether two plaintexts are equal. Not thread-safe.
 *
 * <p>A batch is the concatenation of messages of one length, and is faster than single messages.
 * journal/synthetic-iv.md compares this class with the libraries.
 *
 * <pre>
 * sealed: synthetic IV (16) | AES-CTR ciphertext
 * </pre>
 */
final class AesSiv {
  /** Two AES-256 keys. */
  static final int KEY_BYTES = 64;

  static final int MAX_BATCH_SIZE = 32;

  private final AesCmac cmac;
  private final Cipher ctrCipher = Ciphers.createCipher("AES/CTR/NoPadding");
  private final SecretKey ctrKey;

  /** dbl(CMAC(zero block)), with which S2V starts. */
  private final byte[] initialMask;

  private final byte[] masks = new byte[MAX_BATCH_SIZE * BLOCK_BYTES];
  private final byte[] ivs = new byte[MAX_BATCH_SIZE * BLOCK_BYTES];
  private final byte[] counter = new byte[BLOCK_BYTES];

  /** The first half of {@code key} is the CMAC key, and the second half the CTR key. */
  AesSiv(byte[] key) {
    int halfBytes = key.length / 2;
    cmac = new AesCmac(new SecretKeySpec(key, 0, halfBytes, "AES"), MAX_BATCH_SIZE);
    ctrKey = new SecretKeySpec(key, halfBytes, halfBytes, "AES");
    cmac.computeMacs(1, new byte[BLOCK_BYTES], BLOCK_BYTES, null, masks);
    initialMask = AesCmac.doubleBlock(masks);
  }

  byte[] sealMessage(byte[] associatedData, byte[] plaintext) {
    byte[] sealed = new byte[BLOCK_BYTES + plaintext.length];
    sealBatch(1, associatedData, associatedData.length, plaintext, plaintext.length, sealed, 0);
    return sealed;
  }

  /** Returns the plaintext, or null if {@code sealed} is not authentic. */
  byte @Nullable [] openMessage(byte[] associatedData, byte[] sealed) {
    if (sealed.length < BLOCK_BYTES) {
      return null;
    }
    byte[] plaintext = new byte[sealed.length - BLOCK_BYTES];
    int authenticMask =
        openBatch(1, associatedData, associatedData.length, sealed, plaintext, plaintext.length);
    return authenticMask == 0 ? null : plaintext;
  }

  void sealBatch(
      int count,
      byte[] associatedData,
      int associatedBytes,
      byte[] plaintexts,
      int plaintextBytes,
      byte[] sealed,
      int sealedOffset) {
    computeSyntheticIvs(count, associatedData, associatedBytes, plaintexts, plaintextBytes);
    for (int index = 0; index < count; index++) {
      int offset = sealedOffset + index * (BLOCK_BYTES + plaintextBytes);
      System.arraycopy(ivs, index * BLOCK_BYTES, sealed, offset, BLOCK_BYTES);
      System.arraycopy(sealed, offset, counter, 0, BLOCK_BYTES);
      applyKeystream(
          plaintexts, index * plaintextBytes, plaintextBytes, sealed, offset + BLOCK_BYTES);
    }
  }

  /** Returns a bit for each authentic message. The others' {@code plaintexts} are zeros. */
  int openBatch(
      int count,
      byte[] associatedData,
      int associatedBytes,
      byte[] sealed,
      byte[] plaintexts,
      int plaintextBytes) {
    int sealedBytes = BLOCK_BYTES + plaintextBytes;
    for (int index = 0; index < count; index++) {
      int offset = index * sealedBytes;
      System.arraycopy(sealed, offset, counter, 0, BLOCK_BYTES);
      applyKeystream(
          sealed, offset + BLOCK_BYTES, plaintextBytes, plaintexts, index * plaintextBytes);
    }
    computeSyntheticIvs(count, associatedData, associatedBytes, plaintexts, plaintextBytes);
    int authenticMask = 0;
    for (int index = 0; index < count; index++) {
      int offset = index * BLOCK_BYTES;
      AesCmac.xorBlock(sealed, index * sealedBytes, ivs, offset);
      // Both words are combined first, so the time does not show where the IVs differ.
      if ((AesCmac.getWord(ivs, offset) | AesCmac.getWord(ivs, offset + Long.BYTES)) == 0) {
        authenticMask |= 1 << index;
      } else {
        Arrays.fill(plaintexts, index * plaintextBytes, (index + 1) * plaintextBytes, (byte) 0);
      }
    }
    return authenticMask;
  }

  /** S2V, of section 2.4. */
  private void computeSyntheticIvs(
      int count, byte[] associatedData, int associatedBytes, byte[] plaintexts, int length) {
    cmac.computeMacs(count, associatedData, associatedBytes, null, masks);
    for (int index = 0; index < count; index++) {
      AesCmac.xorBlock(initialMask, 0, masks, index * BLOCK_BYTES);
    }
    if (length >= BLOCK_BYTES) {
      cmac.computeMacs(count, plaintexts, length, masks, ivs);
      return;
    }
    byte[] padded = new byte[count * BLOCK_BYTES];
    for (int index = 0; index < count; index++) {
      int offset = index * BLOCK_BYTES;
      System.arraycopy(plaintexts, index * length, padded, offset, length);
      padded[offset + length] = AesCmac.PADDING_MARKER;
      byte[] mask = Arrays.copyOfRange(masks, offset, offset + BLOCK_BYTES);
      AesCmac.xorBlock(AesCmac.doubleBlock(mask), 0, padded, offset);
    }
    cmac.computeMacs(count, padded, BLOCK_BYTES, null, ivs);
  }

  /** Runs AES-CTR from the synthetic IV in {@link #counter}. */
  private void applyKeystream(
      byte[] input, int inputOffset, int length, byte[] output, int outputOffset) {
    // Section 2.5 clears bits 63 and 31 of the initial counter.
    counter[8] &= 0x7f;
    counter[12] &= 0x7f;
    try {
      ctrCipher.init(Cipher.ENCRYPT_MODE, ctrKey, new IvParameterSpec(counter));
      ctrCipher.update(input, inputOffset, length, output, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR failed", e);
    }
  }
}
