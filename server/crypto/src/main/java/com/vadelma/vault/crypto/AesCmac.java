package com.vadelma.vault.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-CMAC (RFC 4493) of several messages of one length. Not thread-safe.
 *
 * <p>Each block of a CMAC waits for the previous one, which leaves most of the processor's AES
 * units idle. So one ECB call advances all messages by a block. journal/array-store.md has the
 * measurements.
 */
final class AesCmac {
  static final int BLOCK_BYTES = 16;
  static final byte PADDING_MARKER = (byte) 0x80;

  /** For fewer messages, one CBC call each is faster than one ECB call per block. */
  private static final int MIN_INTERLEAVED_COUNT = 4;

  /** The low terms of x^128 + x^7 + x^2 + x + 1. */
  private static final long REDUCTION_POLYNOMIAL = 0x87;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final Cipher ecbCipher;
  private final Cipher cbcCipher = Ciphers.createCipher("AES/CBC/NoPadding");
  private final byte[] completeBlockSubkey;
  private final byte[] paddedBlockSubkey;

  /** The ECB input, apart from its output because the JDK copies an input that overlaps it. */
  private final byte[] blocks;

  /** The last two blocks of each message, with their mask, padding and subkey. */
  private final byte[] tails;

  private byte[] cbcOutput = new byte[0];

  AesCmac(SecretKey key, int maxCount) {
    blocks = new byte[maxCount * BLOCK_BYTES];
    tails = new byte[maxCount * 2 * BLOCK_BYTES];
    byte[] zeroBlock = new byte[BLOCK_BYTES];
    ecbCipher = Ciphers.createInitializedCipher("AES/ECB/NoPadding", Cipher.ENCRYPT_MODE, key);
    try {
      cbcCipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(zeroBlock));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CBC rejected its key", e);
    }
    completeBlockSubkey = doubleBlock(Ciphers.transformBytes(ecbCipher, zeroBlock));
    paddedBlockSubkey = doubleBlock(completeBlockSubkey);
  }

  /**
   * Writes the CMACs of {@code count} concatenated {@code messages} to {@code macs}.
   *
   * @param masks a block per message, which is XORed onto its last 16 bytes
   */
  void computeMacs(
      int count, byte[] messages, int messageBytes, byte @Nullable [] masks, byte[] macs) {
    int headBlockCount = Math.max(0, messageBytes / BLOCK_BYTES - 1);
    if (count < MIN_INTERLEAVED_COUNT && headBlockCount > 0) {
      chainSerially(count, messages, messageBytes, headBlockCount * BLOCK_BYTES, macs);
    } else {
      Arrays.fill(macs, 0, count * BLOCK_BYTES, (byte) 0);
      chainInterleaved(count, messages, messageBytes, headBlockCount, macs);
    }
    int tailBytes = messageBytes - headBlockCount * BLOCK_BYTES;
    int paddedBytes = tailBytes > BLOCK_BYTES ? 2 * BLOCK_BYTES : BLOCK_BYTES;
    for (int index = 0; index < count; index++) {
      int offset = index * paddedBytes;
      System.arraycopy(messages, (index + 1) * messageBytes - tailBytes, tails, offset, tailBytes);
      if (masks != null) {
        xorBlock(masks, index * BLOCK_BYTES, tails, offset + tailBytes - BLOCK_BYTES);
      }
      if (tailBytes < paddedBytes) {
        tails[offset + tailBytes] = PADDING_MARKER;
      }
      byte[] subkey = tailBytes < paddedBytes ? paddedBlockSubkey : completeBlockSubkey;
      xorBlock(subkey, 0, tails, offset + paddedBytes - BLOCK_BYTES);
    }
    chainInterleaved(count, tails, paddedBytes, paddedBytes / BLOCK_BYTES, macs);
    // Erases the plaintext, and provides the zeros of the next call's padding.
    Arrays.fill(tails, 0, count * paddedBytes, (byte) 0);
  }

  private void chainSerially(int count, byte[] messages, int stride, int headBytes, byte[] states) {
    if (cbcOutput.length < headBytes) {
      cbcOutput = new byte[headBytes];
    }
    for (int index = 0; index < count; index++) {
      try {
        cbcCipher.doFinal(messages, index * stride, headBytes, cbcOutput, 0);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-CBC failed", e);
      }
      System.arraycopy(
          cbcOutput, headBytes - BLOCK_BYTES, states, index * BLOCK_BYTES, BLOCK_BYTES);
    }
  }

  private void chainInterleaved(
      int count, byte[] messages, int stride, int blockCount, byte[] states) {
    int stateBytes = count * BLOCK_BYTES;
    for (int block = 0; block < blockCount; block++) {
      int offset = block * BLOCK_BYTES;
      for (int state = 0; state < stateBytes; state += BLOCK_BYTES, offset += stride) {
        WORD.set(blocks, state, getWord(states, state) ^ getWord(messages, offset));
        WORD.set(blocks, state + 8, getWord(states, state + 8) ^ getWord(messages, offset + 8));
      }
      try {
        ecbCipher.update(blocks, 0, stateBytes, states, 0);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-ECB failed", e);
      }
    }
  }

  static long getWord(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }

  static void xorBlock(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    for (int offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
      long word = getWord(source, sourceOffset + offset) ^ getWord(target, targetOffset + offset);
      WORD.set(target, targetOffset + offset, word);
    }
  }

  /** Multiplies the first block of {@code blocks} by x in GF(2^128), without a branch on it. */
  static byte[] doubleBlock(byte[] blocks) {
    var input = ByteBuffer.wrap(blocks);
    long high = input.getLong();
    long low = input.getLong();
    return ByteBuffer.allocate(BLOCK_BYTES)
        .putLong((high << 1) | (low >>> 63))
        .putLong((low << 1) ^ ((high >> 63) & REDUCTION_POLYNOMIAL))
        .array();
  }
}
