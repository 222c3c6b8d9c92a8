package com.vadelma.vault.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns a slot's value into its share. A value of 1,008 bytes is the share itself, and one of 32
 * bytes is the AES-256-CTR key of the share. Not thread-safe.
 */
public final class PadExpander {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final Keystream keystream = new Keystream();

  /** XORs the first {@code byteCount} bytes of the share of {@code value} into {@code target}. */
  public void xorShare(
      byte[] value,
      int valueOffset,
      int valueBytes,
      byte[] target,
      int targetOffset,
      int byteCount) {
    if (byteCount < 0 || byteCount > Keystream.SEGMENT_BYTES) {
      throw new IllegalArgumentException("byteCount is " + byteCount + ", outside of a share");
    }
    if (valueBytes == Keystream.SEGMENT_BYTES) {
      xorBytes(value, valueOffset, target, targetOffset, byteCount);
    } else if (valueBytes == Keystream.KEY_BYTES) {
      keystream.setKey(value, valueOffset);
      xorBytes(keystream.generateSegment(0, byteCount), 0, target, targetOffset, byteCount);
    } else {
      throw new IllegalArgumentException("valueBytes is " + valueBytes + ", not 32 or 1008");
    }
  }

  /** Uses words, since the JIT compiler does not vectorize a byte loop with two offsets. */
  private static void xorBytes(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int byteCount) {
    int index = 0;
    for (; index <= byteCount - Long.BYTES; index += Long.BYTES) {
      long word =
          (long) LONGS.get(source, sourceOffset + index)
              ^ (long) LONGS.get(target, targetOffset + index);
      LONGS.set(target, targetOffset + index, word);
    }
    for (; index < byteCount; index++) {
      target[targetOffset + index] ^= source[sourceOffset + index];
    }
  }
}
