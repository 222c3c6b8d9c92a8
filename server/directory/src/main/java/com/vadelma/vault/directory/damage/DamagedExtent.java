package com.vadelma.vault.directory.damage;

/** Counts the damaged slots of an array, or of one provider's part of a log extent, by state. */
public record DamagedExtent(
    long counter, int provider, int missingCount, int returnedCount, int abandonedCount) {
  /** Returns whether the extent outlives its replacement, which delays erasures and drains. */
  public boolean isKept() {
    return missingCount + returnedCount > 0;
  }
}
