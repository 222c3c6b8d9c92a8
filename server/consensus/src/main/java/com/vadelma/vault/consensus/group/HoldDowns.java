package com.vadelma.vault.consensus.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Remembers the gateways that repeatedly failed to take over. They are no target of a planned
 * transfer, since such a fault tends to return. Not thread-safe.
 */
final class HoldDowns {
  private static final Duration HOLD_TIME = Duration.ofSeconds(20);

  private final Map<String, Long> endNanosByPeer = new HashMap<>();
  private final Set<String> failedTransferTargets = new HashSet<>();

  void removeExpired(long nowNanos) {
    endNanosByPeer.values().removeIf(endNanos -> nowNanos - endNanos > 0);
  }

  /** Holds {@code target} down from its second failure in a row. A short pause can cause one. */
  void recordTransfer(String target, boolean isSuccess, long nowNanos) {
    if (isSuccess) {
      failedTransferTargets.remove(target);
    } else if (!failedTransferTargets.add(target)) {
      endNanosByPeer.put(target, nowNanos + HOLD_TIME.toNanos());
    }
  }

  boolean isHeldDown(String peer) {
    return endNanosByPeer.containsKey(peer);
  }
}
