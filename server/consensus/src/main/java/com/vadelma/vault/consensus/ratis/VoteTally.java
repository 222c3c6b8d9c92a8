package com.vadelma.vault.consensus.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;

/**
 * Counts the votes that this member receives, to confirm each election. Ratis counts them without
 * the division's monitor, so a paused election thread can make its member the leader of a later
 * term, which another member has won. Thread-safe.
 */
final class VoteTally {
  private final Set<RaftPeerId> voters = new HashSet<>();
  private long votedTerm = -1;
  private long wonTerm = -1;
  private boolean hasFailed;

  synchronized void recordVote(long term, RaftPeerId voter) {
    if (term > votedTerm) {
      votedTerm = term;
      voters.clear();
    }
    if (term == votedTerm) {
      voters.add(voter);
    }
    notifyAll();
  }

  /** Returns once the votes of {@code term} win the election, and throws after {@code timeout}. */
  synchronized void awaitMajority(long term, RaftConfiguration configuration, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!hasWon(term, configuration)) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (term < votedTerm || remainingNanos <= 0) {
        throw new IOException("no majority has voted in term " + term);
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the election of term " + term + " has ended");
      }
    }
  }

  /** Throws unless {@code self} has won {@code term}. Call before a leader appends an entry. */
  synchronized void checkElection(long term, RaftPeerId self, RaftConfiguration configuration) {
    if (term == wonTerm) {
      return;
    }
    recordVote(term, self);
    if (!hasWon(term, configuration)) {
      hasFailed = true;
      throw new IllegalStateException(self + " has no majority in term " + term);
    }
    wonTerm = term;
  }

  /** Returns whether a check has failed, after which the member must be reopened. */
  synchronized boolean hasFailed() {
    return hasFailed;
  }

  private boolean hasWon(long term, RaftConfiguration configuration) {
    Collection<RaftPeer> oldMembers = configuration.getPreviousPeers();
    // Needs a majority of the old and of the new members, except that Ratis lets the only old
    // member win alone.
    return term == votedTerm
        && (oldMembers.isEmpty() || hasMajority(oldMembers))
        && (oldMembers.size() == 1 || hasMajority(configuration.getCurrentPeers()));
  }

  private boolean hasMajority(Collection<RaftPeer> members) {
    return members.stream().map(RaftPeer::getId).filter(voters::contains).count()
        > members.size() / 2;
  }
}
