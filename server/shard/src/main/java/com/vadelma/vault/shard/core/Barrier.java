package com.vadelma.vault.shard.core;

import com.vadelma.vault.common.Membership;
import java.util.ArrayDeque;

/**
 * Holds each answer until, after its request arrived, the shard has committed a log entry and some
 * node of each provider has replied. No clock or lease is involved.
 *
 * <p>Each waiter takes the next ticket. Each log entry and provider request notes the last ticket
 * when it is sent, and its completion counts for all tickets up to that one.
 */
public final class Barrier {
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
  private final ArrayDeque<PartialWaiter> commitWaiters = new ArrayDeque<>();
  private final ArrayDeque<PartialWaiter> contactWaiters = new ArrayDeque<>();
  private final long[] contactedTickets = new long[Membership.PROVIDER_COUNT];
  private long lastTicket;
  private long lastRequestTicket;
  private long roundTicket;
  private long commitDueTicket;
  private long committedTicket;

  private record PartialWaiter(long ticket, Runnable action) {}

  public void addWaiter(Runnable action) {
    addMaintenanceWaiter(action);
    lastRequestTicket = lastTicket;
  }

  /** Like {@link #addWaiter}, but does not advance {@link #getLastRequestTicket}. */
  public void addMaintenanceWaiter(Runnable action) {
    commitDueTicket = ++lastTicket;
    waiters.add(action);
  }

  /** Runs {@code action} once some node of each provider has replied to a later request. */
  public void addContactWaiter(Runnable action) {
    waiters.add(() -> {});
    contactWaiters.add(new PartialWaiter(++lastTicket, action));
    lastRequestTicket = lastTicket;
  }

  /**
   * Runs {@code action} once a later log entry has committed, which proves that this leader is
   * current. It does not wait for the providers.
   */
  public void addCommitWaiter(Runnable action) {
    addWaiter(() -> {});
    commitWaiters.add(new PartialWaiter(lastTicket, action));
  }

  public long getLastTicket() {
    return lastTicket;
  }

  /** Returns the last ticket that does not belong to a maintenance waiter. */
  public long getLastRequestTicket() {
    return lastRequestTicket;
  }

  /** Returns the last ticket that a round has left for. */
  public long getRoundTicket() {
    return roundTicket;
  }

  /** Returns whether a request has arrived since the last round left. */
  public boolean needsRound() {
    return roundTicket < lastTicket;
  }

  /** Records that gets or probes have left for all four providers. */
  public void onRoundSent() {
    roundTicket = lastTicket;
  }

  /** Returns the last ticket that needs a log entry now. */
  long getCommitDueTicket() {
    return commitDueTicket;
  }

  public boolean hasContacted(int provider, long ticket) {
    return contactedTickets[provider] >= ticket;
  }

  public void onProviderReplied(int provider, long ticket) {
    contactedTickets[provider] = Math.max(contactedTickets[provider], ticket);
  }

  void onLogEntryCommitted(long ticket) {
    Invariants.checkAtMost("the ticket of a committed log entry", ticket, "lastTicket", lastTicket);
    committedTicket = Math.max(committedTicket, ticket);
    while (!commitWaiters.isEmpty() && commitWaiters.element().ticket() <= committedTicket) {
      commitWaiters.remove().action().run();
    }
  }

  public void releaseWaiters() {
    long contactedTicket = lastTicket;
    for (long ticket : contactedTickets) {
      contactedTicket = Math.min(contactedTicket, ticket);
    }
    while (!contactWaiters.isEmpty() && contactWaiters.element().ticket() <= contactedTicket) {
      contactWaiters.remove().action().run();
    }
    long passedTicket = Math.min(committedTicket, contactedTicket);
    while (lastTicket - waiters.size() < passedTicket) {
      waiters.remove().run();
    }
  }
}
