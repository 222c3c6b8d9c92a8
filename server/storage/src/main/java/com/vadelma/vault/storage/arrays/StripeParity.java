package com.vadelma.vault.storage.arrays;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.ozone.erasurecode.rawcoder.util.GF256;

/**
 * The Reed-Solomon code of RAID 6 over GF(256). For the data columns d[i], the parity columns are P
 * = sum of d[i] and Q = sum of 2^i d[i]. Any {@code width} columns determine the others.
 *
 * <p>The JIT compiler vectorizes these loops, which then match the Vector API, as long as all
 * arrays have the same index. See journal/array-store.md before changing their shape.
 */
final class StripeParity {
  static final int PARITY_COUNT = 2;

  /** In each byte, the low terms of x^8 + x^4 + x^3 + x^2 + 1, as in {@link GF256}. */
  private static final long REDUCTION_POLYNOMIALS = 0x1d1d_1d1d_1d1d_1d1dL;

  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private StripeParity() {}

  /** Computes the two columns after the data columns. {@code length} is a multiple of 8. */
  static void encodeParity(byte[][] columns, int width, int length) {
    switch (width) {
      case 2 -> encodeTwoColumns(columns, length);
      case 4 -> encodeFourColumns(columns, length);
      default -> throw new IllegalArgumentException("width is " + width + ", and must be 2 or 4");
    }
  }

  private static void encodeTwoColumns(byte[][] columns, int length) {
    byte[] first = columns[0];
    byte[] second = columns[1];
    byte[] p = columns[2];
    byte[] q = columns[3];
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long d0 = getWord(first, offset);
      long d1 = getWord(second, offset);
      WORD.set(p, offset, d0 ^ d1);
      WORD.set(q, offset, doubleBytes(d1) ^ d0);
    }
  }

  private static void encodeFourColumns(byte[][] columns, int length) {
    byte[] first = columns[0];
    byte[] second = columns[1];
    byte[] third = columns[2];
    byte[] fourth = columns[3];
    byte[] p = columns[4];
    byte[] q = columns[5];
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long d0 = getWord(first, offset);
      long d1 = getWord(second, offset);
      long d2 = getWord(third, offset);
      long d3 = getWord(fourth, offset);
      WORD.set(p, offset, d0 ^ d1 ^ d2 ^ d3);
      WORD.set(q, offset, doubleBytes(doubleBytes(doubleBytes(d3) ^ d2) ^ d1) ^ d0);
    }
  }

  /**
   * Returns the factors by which the {@code width} columns in {@code sourceColumns}, in ascending
   * order, sum to the data column {@code targetColumn}.
   */
  static byte[] computeCoefficients(int width, int sourceColumns, int targetColumn) {
    byte[] matrix = new byte[width * width];
    int offset = 0;
    for (int remaining = sourceColumns; remaining != 0; remaining &= remaining - 1) {
      int source = Integer.numberOfTrailingZeros(remaining);
      for (int column = 0; column < width; column++) {
        boolean isOne = source == column || source == width;
        matrix[offset++] = (byte) (source == width + 1 ? 1 << column : isOne ? 1 : 0);
      }
    }
    byte[] inverse = new byte[matrix.length];
    GF256.gfInvertMatrix(matrix, inverse, width);
    return Arrays.copyOfRange(inverse, targetColumn * width, (targetColumn + 1) * width);
  }

  /**
   * Writes the sum of each of {@code sources} times its coefficient, by Horner's rule over bits.
   */
  static void combineColumns(byte[] coefficients, byte[][] sources, byte[] sum, int length) {
    Arrays.fill(sum, 0, length, (byte) 0);
    boolean isZero = true;
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      if (!isZero) {
        doubleColumn(sum, length);
      }
      for (int index = 0; index < coefficients.length; index++) {
        if ((coefficients[index] >> bit & 1) != 0) {
          addColumn(sources[index], sum, length);
          isZero = false;
        }
      }
    }
  }

  private static void doubleColumn(byte[] column, int length) {
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      WORD.set(column, offset, doubleBytes(getWord(column, offset)));
    }
  }

  private static void addColumn(byte[] source, byte[] sum, int length) {
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      WORD.set(sum, offset, getWord(sum, offset) ^ getWord(source, offset));
    }
  }

  /** Multiplies each byte of {@code word} by 2. */
  private static long doubleBytes(long word) {
    long highBits = word & HIGH_BITS;
    return ((word ^ highBits) << 1) ^ ((highBits - (highBits >>> 7)) & REDUCTION_POLYNOMIALS);
  }

  private static long getWord(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }
}
