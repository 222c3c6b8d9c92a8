package com.vadelma.vault.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-CTR with random access to segments of up to {@link #SEGMENT_BYTES}. Not thread-safe.
 *
 * <p>It encrypts the counter blocks with the JDK's AES-ECB, because the JDK's AES-CTR must be
 * initialized for each segment, which allocates. journal/engine-ciphers.md compares them.
 *
 * <pre>
 * counter block: segment index (8) | block index (8)
 * </pre>
 */
final class Keystream {
  static final int KEY_BYTES = 32;

  /** The length of a share. */
  static final int SEGMENT_BYTES = 1008;

  private static final int BLOCK_BYTES = 16;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final Cipher cipher = Ciphers.createCipher("AES/ECB/NoPadding");
  private final byte[] counters = new byte[SEGMENT_BYTES];
  private final byte[] segment = new byte[SEGMENT_BYTES];

  Keystream() {
    for (int offset = 0; offset < SEGMENT_BYTES; offset += BLOCK_BYTES) {
      LONGS.set(counters, offset + Long.BYTES, (long) (offset / BLOCK_BYTES));
    }
  }

  void setKey(byte[] key, int offset) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, offset, KEY_BYTES, "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES rejected its key", e);
    }
  }

  /** Returns a buffer that starts with {@code byteCount} bytes, until the next call. */
  byte[] generateSegment(long segmentIndex, int byteCount) {
    int paddedBytes = Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
    for (int offset = 0; offset < paddedBytes; offset += BLOCK_BYTES) {
      LONGS.set(counters, offset, segmentIndex);
    }
    try {
      cipher.doFinal(counters, 0, paddedBytes, segment, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-ECB failed", e);
    }
    return segment;
  }
}
