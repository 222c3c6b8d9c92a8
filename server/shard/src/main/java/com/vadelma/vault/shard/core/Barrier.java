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
  private final ArrayDeque<CommitWaiter> commitWaiters = new ArrayDeque<>();
  private final long[] contactedTickets = new long[Membership.PROVIDER_COUNT];
  private long lastTicket;
  private long roundTicket;
  private long lastTickRoundTicket;
  private long commitDueTicket;
  private long committedTicket;

  private record CommitWaiter(long ticket, Runnable action) {}

  public void addWaiter(Runnable action) {
    lastTicket++;
    waiters.add(action);
  }

  /**
   * Runs {@code action} once a later log entry has committed, which proves that this leader is
   * current. It does not wait for the providers.
   */
  public void addCommitWaiter(Runnable action) {
    addWaiter(() -> {});
    commitDueTicket = lastTicket;
    commitWaiters.add(new CommitWaiter(lastTicket, action));
  }

  public long getLastTicket() {
    return lastTicket;
  }

  /** Returns the last ticket that a round has left for. */
  public long getRoundTicket() {
    return roundTicket;
  }

  /** Returns whether a request has arrived since the last round left. */
  public boolean needsRound() {
    return roundTicket < lastTicket;
  }

  /**
   * Records that a round has left for all waiters so far, and requests a log entry for them. With
   * {@code deferCommit}, the new waiters instead share the one that will commit the round's pages.
   */
  public void onRoundSent(boolean deferCommit) {
    commitDueTicket = deferCommit ? roundTicket : lastTicket;
    roundTicket = lastTicket;
  }

  /**
   * Requests a log entry for the waiters of the rounds that had left at the previous call. The
   * pages of those rounds are slow or have failed, so their log entry may never come.
   */
  public void expediteCommit() {
    commitDueTicket = Math.max(commitDueTicket, lastTickRoundTicket);
    lastTickRoundTicket = roundTicket;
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
    long passedTicket = committedTicket;
    for (long ticket : contactedTickets) {
      passedTicket = Math.min(passedTicket, ticket);
    }
    while (lastTicket - waiters.size() < passedTicket) {
      waiters.remove().run();
    }
  }
}
