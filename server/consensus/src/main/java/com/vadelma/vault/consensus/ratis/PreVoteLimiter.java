package com.vadelma.vault.consensus.ratis;

import java.io.IOException;
import java.time.Duration;

/**
 * Keeps a candidate that cannot win from suppressing one that can. Ratis restarts the election
 * timeout whenever it grants a pre-vote, so after several grants in one term this refuses pre-votes
 * for long enough to let the timeout expire. Thread-safe.
 */
final class PreVoteLimiter {
  private static final int MAX_GRANT_COUNT = 4;

  /** More than twice the longest election timeout. */
  private static final Duration PAUSE = Duration.ofMillis(2700);

  private long term = -1;
  private int grantCount;
  private long lastGrantNanos;

  /** Throws if a pre-vote of {@code candidateTerm} must be refused at {@code nowNanos}. */
  synchronized void checkRequest(long candidateTerm, long nowNanos) throws IOException {
    if (candidateTerm > term || nowNanos - lastGrantNanos > PAUSE.toNanos()) {
      term = candidateTerm;
      grantCount = 0;
    } else if (grantCount >= MAX_GRANT_COUNT) {
      throw new IOException(grantCount + " pre-votes of term " + term + " led to no election");
    }
  }

  synchronized void recordGrant(long nowNanos) {
    grantCount++;
    lastGrantNanos = nowNanos;
  }
}
