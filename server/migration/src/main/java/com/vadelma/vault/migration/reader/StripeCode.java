package com.vadelma.vault.migration.reader;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The RAID-6 code of a stripe: whole shares D(0) to D(k - 1) and two parity pieces of their size,
 * of which any k give the others. Arithmetic is in GF(256) modulo x^8 + x^4 + x^3 + x^2 + 1.
 *
 * <pre>
 * column:  0 to k - 1 | k                       | k + 1
 * piece:   D(column)  | P = sum of D(column)    | Q = sum of 2^column * D(column)
 * </pre>
 */
public final class StripeCode {
  public static final int PARITY_COUNT = 2;

  private static final int POLYNOMIAL = 0x1D;
  private static final int GROUP_ORDER = 255;
  private static final byte[] POWERS = new byte[GROUP_ORDER];
  private static final int[] LOGARITHMS = new int[GROUP_ORDER + 1];

  static {
    byte power = 1;
    for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
      POWERS[exponent] = power;
      LOGARITHMS[Byte.toUnsignedInt(power)] = exponent;
      power = (byte) multiplyByTwo(power);
    }
  }

  private StripeCode() {}

  /** Overwrites {@code p} and {@code q} with the parity of {@code shares}; all have one length. */
  public static void computeParity(List<byte[]> shares, byte[] p, byte[] q) {
    System.arraycopy(shares.getLast(), 0, p, 0, p.length);
    System.arraycopy(shares.getLast(), 0, q, 0, q.length);
    for (int column = shares.size() - 2; column >= 0; column--) {
      prependShare(shares.get(column), p, q);
    }
  }

  /**
   * Performs one step of Horner's rule. The JIT vectorizes this loop only while all arrays have the
   * same index; see journal/stripes.md.
   */
  private static void prependShare(byte[] share, byte[] p, byte[] q) {
    for (int index = 0; index < p.length; index++) {
      byte value = share[index];
      p[index] ^= value;
      q[index] = (byte) (multiplyByTwo(q[index]) ^ value);
    }
  }

  private static int multiplyByTwo(byte value) {
    return (value + value) ^ ((value >> 7) & POLYNOMIAL);
  }

  /**
   * Returns the k shares of a stripe. If only one is missing and P is present, Q is not used.
   *
   * @param pieces the k + 2 pieces by column, of one length; at most two may be null
   */
  public static List<byte[]> decodeShares(List<byte @Nullable []> pieces) {
    int width = pieces.size() - PARITY_COUNT;
    List<byte[]> present = pieces.stream().filter(Objects::nonNull).toList();
    if (present.size() < width) {
      throw new IllegalArgumentException(
          "pieces has " + present.size() + " elements that are not null; decoding needs " + width);
    }
    byte[] zeros = new byte[present.getFirst().length];
    var shares = new ArrayList<byte[]>(width);
    pieces.subList(0, width).forEach(piece -> shares.add(piece == null ? zeros : piece));
    int first = shares.indexOf(zeros);
    int second = shares.lastIndexOf(zeros);
    if (first < 0) {
      return shares;
    }
    // Reduces P and Q to the terms of the missing shares.
    byte[] p = zeros.clone();
    byte[] q = zeros.clone();
    computeParity(shares, p, q);
    addPiece(p, Objects.requireNonNullElse(pieces.get(width), zeros));
    addPiece(q, Objects.requireNonNullElse(pieces.get(width + 1), zeros));
    if (first == second) {
      shares.set(first, pieces.get(width) != null ? p : multiplyByPower(q, -first));
    } else {
      int divisorExponent = LOGARITHMS[Byte.toUnsignedInt((byte) (POWERS[first] ^ POWERS[second]))];
      shares.set(first, multiplyByPower(addPiece(q, multiplyByPower(p, second)), -divisorExponent));
      shares.set(second, addPiece(p, shares.get(first)));
    }
    return shares;
  }

  /** Adds {@code piece} to {@code sum}, and returns {@code sum}. */
  private static byte[] addPiece(byte[] sum, byte[] piece) {
    for (int index = 0; index < sum.length; index++) {
      sum[index] ^= piece[index];
    }
    return sum;
  }

  /** Returns {@code piece} times 2^{@code exponent}. */
  private static byte[] multiplyByPower(byte[] piece, int exponent) {
    byte[] table = new byte[GROUP_ORDER + 1];
    for (int value = 1; value < table.length; value++) {
      table[value] = POWERS[Math.floorMod(LOGARITHMS[value] + exponent, GROUP_ORDER)];
    }
    byte[] product = new byte[piece.length];
    for (int index = 0; index < piece.length; index++) {
      product[index] = table[Byte.toUnsignedInt(piece[index])];
    }
    return product;
  }
}
