package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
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
 * <p>CMAC runs on the JDK's AES-CBC, which processes a whole page in one intrinsic call.
 * journal/synthetic-iv.md compares that with the libraries.
 *
 * <pre>
 * sealed: synthetic IV (16) | AES-CTR ciphertext
 * </pre>
 */
final class AesSiv {
  /** Two AES-256 keys. */
  static final int KEY_BYTES = 64;

  private static final int BLOCK_BYTES = 16;
  private static final byte PADDING_MARKER = (byte) 0x80;

  /** The low terms of x^128 + x^7 + x^2 + x + 1. */
  private static final long REDUCTION_POLYNOMIAL = 0x87;

  private final Cipher cbcCipher = Ciphers.createCipher("AES/CBC/NoPadding");
  private final Cipher ctrCipher = Ciphers.createCipher("AES/CTR/NoPadding");
  private final SecretKey ctrKey;
  private final byte[] completeBlockSubkey;
  private final byte[] paddedBlockSubkey;

  /** dbl(CMAC(zero block)), with which S2V starts. */
  private final byte[] initialMask;

  // Two buffers, because the JDK copies an input that overlaps the output.
  private byte[] cbcInput = new byte[0];
  private byte[] cbcOutput = new byte[0];

  /** The first half of {@code key} is the CMAC key, and the second half the CTR key. */
  AesSiv(byte[] key) {
    int halfBytes = key.length / 2;
    ctrKey = new SecretKeySpec(key, halfBytes, halfBytes, "AES");
    byte[] zeroBlock = new byte[BLOCK_BYTES];
    try {
      var cmacKey = new SecretKeySpec(key, 0, halfBytes, "AES");
      cbcCipher.init(Cipher.ENCRYPT_MODE, cmacKey, new IvParameterSpec(zeroBlock));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CBC rejected its key", e);
    }
    completeBlockSubkey = doubleBlock(Ciphers.transformBytes(cbcCipher, zeroBlock));
    paddedBlockSubkey = doubleBlock(completeBlockSubkey);
    initialMask = doubleBlock(computeCmac(zeroBlock));
  }

  byte[] sealMessage(byte[] associatedData, byte[] plaintext) {
    byte[] iv = computeSyntheticIv(associatedData, plaintext);
    byte[] sealed = Arrays.copyOf(iv, BLOCK_BYTES + plaintext.length);
    applyKeystream(iv, plaintext, 0, sealed, BLOCK_BYTES);
    return sealed;
  }

  /** Returns the plaintext, or null if {@code sealed} is not authentic. */
  byte @Nullable [] openMessage(byte[] associatedData, byte[] sealed) {
    if (sealed.length < BLOCK_BYTES) {
      return null;
    }
    byte[] iv = Arrays.copyOf(sealed, BLOCK_BYTES);
    byte[] plaintext = new byte[sealed.length - BLOCK_BYTES];
    applyKeystream(iv, sealed, BLOCK_BYTES, plaintext, 0);
    return MessageDigest.isEqual(iv, computeSyntheticIv(associatedData, plaintext))
        ? plaintext
        : null;
  }

  /** S2V, of section 2.4. */
  private byte[] computeSyntheticIv(byte[] associatedData, byte[] plaintext) {
    byte[] mask = computeCmac(associatedData);
    xorMask(initialMask, mask, BLOCK_BYTES);
    if (plaintext.length >= BLOCK_BYTES) {
      return computeCmac(plaintext, mask);
    }
    byte[] padded = Arrays.copyOf(plaintext, BLOCK_BYTES);
    padded[plaintext.length] = PADDING_MARKER;
    return computeCmac(padded, doubleBlock(mask));
  }

  private byte[] computeCmac(byte[] message) {
    return computeCmac(message, new byte[0]);
  }

  /** Returns the AES-CMAC (RFC 4493) of {@code message} with {@code mask} XORed onto its end. */
  private byte[] computeCmac(byte[] message, byte[] mask) {
    int paddedBytes = Math.max(1, Math.ceilDiv(message.length, BLOCK_BYTES)) * BLOCK_BYTES;
    if (cbcInput.length < paddedBytes) {
      cbcInput = new byte[paddedBytes];
      cbcOutput = new byte[paddedBytes];
    }
    System.arraycopy(message, 0, cbcInput, 0, message.length);
    xorMask(mask, cbcInput, message.length);
    if (message.length == paddedBytes) {
      xorMask(completeBlockSubkey, cbcInput, paddedBytes);
    } else {
      cbcInput[message.length] = PADDING_MARKER;
      xorMask(paddedBlockSubkey, cbcInput, paddedBytes);
    }
    try {
      cbcCipher.doFinal(cbcInput, 0, paddedBytes, cbcOutput, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CBC failed", e);
    }
    // Erases the plaintext, and provides the zeros of the next message's padding.
    Arrays.fill(cbcInput, 0, paddedBytes, (byte) 0);
    return Arrays.copyOfRange(cbcOutput, paddedBytes - BLOCK_BYTES, paddedBytes);
  }

  private void applyKeystream(
      byte[] iv, byte[] input, int inputOffset, byte[] output, int outputOffset) {
    // Section 2.5 clears bits 63 and 31 of the initial counter.
    byte[] counter = iv.clone();
    counter[8] &= 0x7f;
    counter[12] &= 0x7f;
    try {
      ctrCipher.init(Cipher.ENCRYPT_MODE, ctrKey, new IvParameterSpec(counter));
      ctrCipher.doFinal(input, inputOffset, input.length - inputOffset, output, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR failed", e);
    }
  }

  /** XORs {@code mask} onto the bytes of {@code target} that end at {@code endOffset}. */
  private static void xorMask(byte[] mask, byte[] target, int endOffset) {
    for (int index = 0; index < mask.length; index++) {
      target[endOffset - mask.length + index] ^= mask[index];
    }
  }

  /** Multiplies {@code block} by x in GF(2^128), without a branch on its value. */
  private static byte[] doubleBlock(byte[] block) {
    var input = ByteBuffer.wrap(block);
    long high = input.getLong();
    long low = input.getLong();
    return ByteBuffer.allocate(BLOCK_BYTES)
        .putLong((high << 1) | (low >>> 63))
        .putLong((low << 1) ^ ((high >> 63) & REDUCTION_POLYNOMIAL))
        .array();
  }
}
