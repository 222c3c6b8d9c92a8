package com.vadelma.vault.network;

/**
 * A shard that a split created. It took from {@code parent} the routing hashes that, as unsigned
 * numbers, equal {@code residue} modulo {@code modulus}.
 */
public record ChildShard(int shard, int parent, int residue, int modulus) {
  public ChildShard {
    if (parent < 0 || parent >= shard || residue < 1 || residue >= modulus) {
      throw new IllegalArgumentException(
          "shard %d needs 0 <= parent < shard and 0 < residue < modulus, but has parent %d, residue %d and modulus %d"
              .formatted(shard, parent, residue, modulus));
    }
  }
}
