package com.vadelma.vault.storage.arrays;

import java.util.Arrays;
import org.apache.ozone.erasurecode.rawcoder.util.GF256;

/**
 * The Reed-Solomon code of RAID 6 over GF(256). For the data columns d[i], the parity columns are P
 * = sum of d[i] and Q = sum of 2^i d[i]. Any {@code width} columns determine the others.
 *
 * <p>The JIT compiler vectorizes these loops as long as all arrays have the same index. See
 * journal/array-store.md before changing their shape.
 */
final class StripeParity {
  static final int PARITY_COUNT = 2;

  /** The low terms of x^8 + x^4 + x^3 + x^2 + 1, as in {@link GF256}. */
  private static final int REDUCTION_POLYNOMIAL = 0x1d;

  private StripeParity() {}

  /** Computes the first {@code length} bytes of the two columns after the data columns. */
  static void encodeParity(byte[][] columns, int width, int length) {
    byte[] p = columns[width];
    byte[] q = columns[width + 1];
    System.arraycopy(columns[width - 1], 0, p, 0, length);
    System.arraycopy(columns[width - 1], 0, q, 0, length);
    for (int column = width - 2; column >= 0; column--) {
      xorBytes(columns[column], p, length);
      doubleAndXorBytes(columns[column], q, length);
    }
  }

  private static void xorBytes(byte[] source, byte[] target, int length) {
    for (int index = 0; index < length; index++) {
      target[index] ^= source[index];
    }
  }

  private static void doubleAndXorBytes(byte[] source, byte[] target, int length) {
    for (int index = 0; index < length; index++) {
      byte value = target[index];
      target[index] =
          (byte) ((value + value) ^ ((value >> 7) & REDUCTION_POLYNOMIAL) ^ source[index]);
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

  /** Adds {@code coefficient} times {@code source} to {@code target}. */
  static void addProduct(byte coefficient, byte[] source, byte[] target, int length) {
    if (coefficient == 1) {
      xorBytes(source, target, length);
      return;
    }
    byte[] products = GF256.gfMulTab()[Byte.toUnsignedInt(coefficient)];
    for (int index = 0; index < length; index++) {
      target[index] ^= products[Byte.toUnsignedInt(source[index])];
    }
  }
}
