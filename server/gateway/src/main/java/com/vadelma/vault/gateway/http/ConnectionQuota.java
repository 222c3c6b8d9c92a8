package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.shard.api.Requester;

/**
 * One connection's use of the memory budget. Past a quarter of the small pool, its bodies are
 * charged as large ones, so a stalled HTTP/2 client cannot starve other clients' small requests.
 * All exports share one quota. Thread-safe.
 */
final class ConnectionQuota {
  static final int REFUSED = -1;

  private final MemoryBudget budget;
  private int smallBytes;

  ConnectionQuota(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns the size to pass to {@link #releaseBytes}, or {@link #REFUSED}. */
  synchronized int tryReserve(Requester requester, int bodyBytes) {
    boolean withinQuota = smallBytes < budget.getSmallPoolBytes() / 4;
    int chargedBytes =
        withinQuota ? bodyBytes : Math.max(bodyBytes, MemoryBudget.MAX_SMALL_BYTES + 1);
    if (!budget.tryReserve(requester, chargedBytes)) {
      return REFUSED;
    }
    smallBytes += computeSmallBytes(chargedBytes);
    return chargedBytes;
  }

  synchronized void releaseBytes(Requester requester, int chargedBytes) {
    smallBytes -= computeSmallBytes(chargedBytes);
    budget.releaseBytes(requester, chargedBytes);
  }

  private static int computeSmallBytes(int chargedBytes) {
    return chargedBytes <= MemoryBudget.MAX_SMALL_BYTES ? chargedBytes : 0;
  }
}
