package com.vadelma.vault.consensus;

import java.util.Set;

/**
 * The results of a gateway's write probes. A provider that is not being probed is in neither set.
 *
 * @param unwritableProviders those at which the last probes missed a write quorum
 * @param writableProviders those at which the probes have reached a write quorum for seconds
 */
public record WriteAccess(Set<Integer> unwritableProviders, Set<Integer> writableProviders) {
  public static final WriteAccess UNKNOWN = new WriteAccess(Set.of(), Set.of());

  /** Returns whether {@code other} writes to every provider at which this gateway fails. */
  public boolean isWorseThan(WriteAccess other) {
    return !unwritableProviders.isEmpty()
        && other.unwritableProviders.isEmpty()
        && other.writableProviders.containsAll(unwritableProviders);
  }
}
