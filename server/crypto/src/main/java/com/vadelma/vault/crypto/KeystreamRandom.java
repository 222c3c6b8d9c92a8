package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/**
 * An AES-CTR keystream as a generator, for choices that providers must not predict. It avoids the
 * lock and the hashing that {@link SecureRandom} spends on each call. Not thread-safe.
 */
public final class KeystreamRandom implements RandomGenerator {
  private static final byte[] ZEROS = new byte[4096];

  /** From this length on, an array takes a keystream of its own. */
  private static final int MIN_BULK_BYTES = 128;

  private final PadGenerator keystream;
  private final ByteBuffer buffer = ByteBuffer.allocate(ZEROS.length).position(ZEROS.length);
  private long nextBufferIndex;

  public KeystreamRandom(SecureRandom seedSource) {
    keystream = PadGenerator.generate(seedSource);
  }

  @Override
  public long nextLong() {
    if (!buffer.hasRemaining()) {
      keystream.applyPad(0, nextBufferIndex++, ZEROS, buffer.clear().array(), 0);
    }
    return buffer.getLong();
  }

  @Override
  public void nextBytes(byte[] bytes) {
    if (bytes.length < MIN_BULK_BYTES) {
      RandomGenerator.super.nextBytes(bytes);
    } else {
      keystream.applyPad(0, nextBufferIndex++, new byte[bytes.length], bytes, 0);
    }
  }
}
