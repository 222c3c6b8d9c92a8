package com.vadelma.vault.bench;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Generates incompressible bodies that can be checked without being kept.
 *
 * <pre>
 * u64 seed of the load | u32 version | SplitMix64 stream of (seed, record number, version, length)
 * </pre>
 *
 * <p>A body shorter than {@link #MIN_VERSIONED_BYTES} has no header and depends only on the record
 * number, so its freshness cannot be checked.
 */
public final class Bodies {
  /** The body is not one that the benchmark wrote for this record. */
  static final int CORRUPT = -1;

  /** The body is intact, but too short to name a version. */
  static final int UNVERSIONED = -2;

  /** The version of every body from before the latest load phase. */
  static final int EARLIER_LOAD = 0;

  private static final int HEADER_BYTES = 12;
  private static final int MIN_VERSIONED_BYTES = HEADER_BYTES + Long.BYTES;
  private static final double SIGMA = 0.8;
  private static final double MU = Math.log(2048) - SIGMA * SIGMA / 2;
  private static final int LARGE_RECORD_INTERVAL = 20_000;
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final long seed;
  private final @Nullable Integer fixedLength;

  Bodies(long seed, @Nullable Integer fixedLength) {
    this.seed = seed;
    this.fixedLength = fixedLength;
  }

  int drawLength(RandomGenerator random) {
    return fixedLength != null ? fixedLength : drawDefaultLength(random);
  }

  /** Draws a lognormal length with a mean of 2 KiB, or rarely one of 64 KiB to 1 MiB. */
  public static int drawDefaultLength(RandomGenerator random) {
    if (random.nextInt(LARGE_RECORD_INTERVAL) == 0) {
      return random.nextInt(64 << 10, (1 << 20) + 1);
    }
    return Math.clamp(
        Math.round(Math.exp(random.nextGaussian(MU, SIGMA))), MIN_VERSIONED_BYTES, 1 << 20);
  }

  byte[] generateBody(long recordNumber, int version, int length) {
    byte[] body = new byte[length];
    int offset = 0;
    long state = deriveState(0, recordNumber, 0, length);
    if (length >= MIN_VERSIONED_BYTES) {
      LONGS.set(body, 0, seed);
      INTS.set(body, Long.BYTES, version);
      offset = HEADER_BYTES;
      state = deriveState(seed, recordNumber, version, length);
    }
    for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
      LONGS.set(body, offset, mixBits(state + offset * GOLDEN_GAMMA));
    }
    for (; offset < length; offset++) {
      body[offset] = (byte) mixBits(state + offset * GOLDEN_GAMMA);
    }
    return body;
  }

  /** Checks every byte, and returns the body's version or one of this class's constants. */
  int verifyBody(long recordNumber, byte[] body) {
    if (body.length < MIN_VERSIONED_BYTES) {
      boolean intact =
          fixedLength != null
              && fixedLength == body.length
              && matchesStream(body, 0, deriveState(0, recordNumber, 0, body.length));
      return intact ? UNVERSIONED : CORRUPT;
    }
    long writerSeed = (long) LONGS.get(body, 0);
    int version = (int) INTS.get(body, Long.BYTES);
    if (!matchesStream(
        body, HEADER_BYTES, deriveState(writerSeed, recordNumber, version, body.length))) {
      return CORRUPT;
    }
    return writerSeed == seed ? version : EARLIER_LOAD;
  }

  private static boolean matchesStream(byte[] body, int startOffset, long state) {
    long difference = 0;
    int offset = startOffset;
    for (; offset + Long.BYTES <= body.length; offset += Long.BYTES) {
      difference |= (long) LONGS.get(body, offset) ^ mixBits(state + offset * GOLDEN_GAMMA);
    }
    for (; offset < body.length; offset++) {
      difference |= body[offset] ^ (byte) mixBits(state + offset * GOLDEN_GAMMA);
    }
    return difference == 0;
  }

  private static long deriveState(long seed, long recordNumber, int version, int length) {
    return mixBits(mixBits(mixBits(seed) + recordNumber) + ((long) version << 32) + length);
  }

  /** The output function of SplitMix64, a permutation. */
  static long mixBits(long input) {
    long bits = (input ^ (input >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
