package com.vadelma.vault.protocol;

import java.util.HexFormat;

/** The 16 pseudorandom bytes under which one provider files one share. Ordered as unsigned. */
public record Label(long high, long low) implements Comparable<Label> {
  public static final int BYTES = 16;

  /**
   * Adds this label to the digest of a set of labels, or removes it. An empty set's digest is 0.
   */
  public long toggleInDigest(long digest) {
    return digest ^ low;
  }

  @Override
  public int compareTo(Label other) {
    int order = Long.compareUnsigned(high, other.high);
    return order != 0 ? order : Long.compareUnsigned(low, other.low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
