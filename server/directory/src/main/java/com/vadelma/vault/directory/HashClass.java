package com.vadelma.vault.directory;

/** The routing hashes that, as unsigned numbers, equal {@code residue} modulo {@code modulus}. */
public record HashClass(int residue, int modulus) {
  public HashClass {
    if (residue < 0 || residue >= modulus) {
      throw new IllegalArgumentException(
          "residue " + residue + " must be at least 0 and below modulus " + modulus);
    }
  }

  public boolean containsHash(int routingHash) {
    return Integer.remainderUnsigned(routingHash, modulus) == residue;
  }

  public boolean containsTag(RecordTag tag) {
    return containsHash(tag.low());
  }
}
