package com.vadelma.vault.engine.core;

import com.vadelma.vault.common.Membership;
import java.util.ArrayDeque;

/**
 * Holds each answer until, after its request arrived, a quorum has confirmed this leader's term and
 * some node of each provider has replied. No clock or lease is involved.
 *
 * <p>Each waiter takes the next ticket. Each heartbeat, log entry and provider request notes the
 * last ticket when it is sent, and its reply counts for all tickets up to that one.
 */
public final class Barrier {
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final long[] contactedTickets = new long[Membership.PROVIDER_COUNT];
  private long lastTicket;
  private long lastWaiterTicket;
  private long contactedTicket;
  private long confirmedTicket;

  private record Waiter(long ticket, Runnable action) {}

  public void addWaiter(Runnable action) {
    lastWaiterTicket = takeTicket();
    waiters.add(new Waiter(lastWaiterTicket, action));
  }

  /** Returns a ticket for {@link #hasContactedProviders}. */
  public long takeTicket() {
    return ++lastTicket;
  }

  public long getLastTicket() {
    return lastTicket;
  }

  /** Returns the last ticket that needs a confirmation of the term. */
  public long getLastWaiterTicket() {
    return lastWaiterTicket;
  }

  public boolean hasContactedProviders(long ticket) {
    return contactedTicket >= ticket;
  }

  public boolean isConfirmed(long ticket) {
    return confirmedTicket >= ticket;
  }

  public void onProviderReplied(int provider, long ticket) {
    contactedTickets[provider] = Math.max(contactedTickets[provider], ticket);
    contactedTicket = lastTicket;
    for (long providerTicket : contactedTickets) {
      contactedTicket = Math.min(contactedTicket, providerTicket);
    }
  }

  void onTermConfirmed(long ticket) {
    confirmedTicket = Math.max(confirmedTicket, ticket);
  }

  public void releaseWaiters() {
    long passedTicket = Math.min(confirmedTicket, contactedTicket);
    while (!waiters.isEmpty() && waiters.element().ticket() <= passedTicket) {
      waiters.remove().action().run();
    }
  }

  /** Forgets all waiters, whose requests have been refused. */
  public void clearWaiters() {
    waiters.clear();
  }
}
