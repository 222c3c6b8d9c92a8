package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Membership;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Derives from a gateway's pulls how long its documents count as current. Thread-safe.
 *
 * <p>An acknowledged change is on a majority of the voters, so pulls from half of them, rounded up,
 * include it. Half need not overlap a majority of the previous membership. So each start and each
 * new membership first needs pulls from a majority.
 */
final class PullHistory {
  private static final long MAX_STALENESS_NANOS = Duration.ofSeconds(5).toNanos();

  private final Map<String, Long> lastPullNanos = new HashMap<>();

  /** The gateways of the last membership of which a majority has answered. */
  private List<String> confirmedGateways = List.of();

  private volatile long currentUntilNanos;

  PullHistory(long nowNanos) {
    currentUntilNanos = nowNanos;
  }

  boolean isCurrent(long nowNanos) {
    return nowNanos - currentUntilNanos < 0;
  }

  synchronized boolean hasPullSince(String peer, long sinceNanos) {
    Long lastNanos = lastPullNanos.get(peer);
    return lastNanos != null && lastNanos - sinceNanos >= 0;
  }

  synchronized void removePull(String peer) {
    lastPullNanos.remove(peer);
  }

  /** Records a pull that began at {@code startNanos} and whose values have been applied. */
  synchronized void recordPull(String peer, long startNanos, Membership membership) {
    lastPullNanos.put(peer, startNanos);
    List<String> gateways = membership.listVoterNames();
    List<Long> newestFirst =
        gateways.stream()
            .map(lastPullNanos::get)
            .filter(Objects::nonNull)
            .filter(pullNanos -> startNanos - pullNanos < MAX_STALENESS_NANOS)
            .sorted((left, right) -> Long.signum(right - left))
            .toList();
    int requiredCount =
        gateways.equals(confirmedGateways)
            ? Math.ceilDiv(gateways.size(), 2)
            : gateways.size() / 2 + 1;
    if (newestFirst.size() >= requiredCount) {
      confirmedGateways = gateways;
      currentUntilNanos = newestFirst.get(requiredCount - 1) + MAX_STALENESS_NANOS;
    }
  }
}
