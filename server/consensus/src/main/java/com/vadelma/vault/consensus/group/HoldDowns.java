package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ProviderAccess;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Remembers the gateways that were recently cut off from a provider or much slower than this one,
 * or that repeatedly failed to take over. They are no target of a planned transfer, since such a
 * fault tends to return. Not thread-safe.
 */
final class HoldDowns {
  private static final Duration CUT_OFF_HOLD_TIME = Duration.ofSeconds(20);

  /** Longer, because a gateway may be slow only while it leads. */
  private static final Duration SLOW_HOLD_TIME = Duration.ofMinutes(5);

  private static final int SLOW_MULTIPLE = 2;

  /** A smaller difference is not worth a second shard's load on the successor. */
  private static final int SLOW_MARGIN_MILLIS = 50;

  private final Map<String, Long> endNanosByPeer = new HashMap<>();
  private final Set<String> failedTransferTargets = new HashSet<>();

  /** Compares two values of {@code ReplicaHost#getProviderRoundTripMillis}. */
  static boolean isMuchSlower(long roundTripMillis, long otherMillis) {
    return otherMillis > 0 && roundTripMillis > SLOW_MULTIPLE * otherMillis + SLOW_MARGIN_MILLIS;
  }

  void updateHoldDowns(
      ProviderAccess access, long roundTripMillis, Map<String, PeerReport> reports, long nowNanos) {
    endNanosByPeer.values().removeIf(endNanos -> nowNanos - endNanos > 0);
    if (access != ProviderAccess.CONNECTED) {
      return;
    }
    reports.forEach(
        (peer, report) -> {
          if (isMuchSlower(report.providerRoundTripMillis(), roundTripMillis)) {
            extendHoldDown(peer, nowNanos + SLOW_HOLD_TIME.toNanos());
          } else if (report.providerAccess() == ProviderAccess.CUT_OFF) {
            extendHoldDown(peer, nowNanos + CUT_OFF_HOLD_TIME.toNanos());
          }
        });
  }

  /** Holds {@code target} down from its second failure in a row. A short pause can cause one. */
  void recordTransfer(String target, boolean isSuccess, long nowNanos) {
    if (isSuccess) {
      failedTransferTargets.remove(target);
    } else if (!failedTransferTargets.add(target)) {
      extendHoldDown(target, nowNanos + CUT_OFF_HOLD_TIME.toNanos());
    }
  }

  private void extendHoldDown(String peer, long endNanos) {
    endNanosByPeer.merge(peer, endNanos, (first, second) -> first - second > 0 ? first : second);
  }

  boolean isHeldDown(String peer) {
    return endNanosByPeer.containsKey(peer);
  }
}
