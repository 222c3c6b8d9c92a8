package com.vadelma.vault.shard.api;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * A limit that requesters share. One alone may use all of it. A requester that holds less than an
 * equal share may also use a reserve beyond it, so it need not wait until the others release
 * theirs, and they get no more until the total is within the limit again. Not thread-safe.
 */
public final class FairBudget {
  private final long limit;
  private final long reserve;
  private final Object2LongOpenHashMap<Requester> amounts = new Object2LongOpenHashMap<>();
  private long totalAmount;

  public FairBudget(long limit, long reserve) {
    this.limit = limit;
    this.reserve = reserve;
  }

  public boolean hasRoom(Requester requester, long amount) {
    if (amount == 0 || totalAmount + amount <= limit) {
      return true;
    }
    long heldAmount = amounts.getLong(requester);
    int requesterCount = amounts.size() + (heldAmount == 0 ? 1 : 0);
    return heldAmount + amount <= limit / requesterCount && totalAmount + amount <= limit + reserve;
  }

  /** Adds {@code amount} even if there is no room for it. */
  public void addAmount(Requester requester, long amount) {
    totalAmount += amount;
    if (amount != 0 && amounts.addTo(requester, amount) + amount == 0) {
      amounts.removeLong(requester);
    }
  }

  public void releaseAmount(Requester requester, long amount) {
    addAmount(requester, -amount);
  }

  public long getTotalAmount() {
    return totalAmount;
  }
}
