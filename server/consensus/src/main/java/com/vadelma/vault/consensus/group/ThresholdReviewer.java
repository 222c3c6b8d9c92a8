package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers a vote threshold that no log reaches, which would otherwise refuse every candidate.
 *
 * <p>It needs two consecutive rounds of reports from every gateway. The reports of one round are
 * not simultaneous, so they can miss an entry that is copied to one member and then lost by
 * another. Confined to the member's thread, except {@link #isThresholdUnreachable}.
 */
final class ThresholdReviewer {
  private static final Logger LOG = LoggerFactory.getLogger(ThresholdReviewer.class);

  private final int shard;
  private final VoteThreshold threshold;
  private long roundStartNanos = System.nanoTime();
  private volatile boolean isThresholdUnreachable;

  ThresholdReviewer(int shard, VoteThreshold threshold) {
    this.shard = shard;
    this.threshold = threshold;
  }

  /** Returns the time after which the reports for {@link #reviewStates} must be requested. */
  long getRoundStartNanos() {
    return roundStartNanos;
  }

  /** Returns whether every log was below the threshold in the last complete round. */
  boolean isThresholdUnreachable() {
    return isThresholdUnreachable;
  }

  /** Discards the result of the last round, and all earlier reports. */
  void restartReview() {
    roundStartNanos = System.nanoTime();
    isThresholdUnreachable = false;
  }

  /** Completes a round if {@code states} has all {@code gateways} and all members of the group. */
  void reviewStates(String self, Map<String, MemberState> states, List<String> gateways)
      throws IOException {
    MemberState newest = VoteThreshold.findNewestState(states);
    if (!Stream.of(gateways, newest.members(), newest.oldMembers())
        .allMatch(states.keySet()::containsAll)) {
      return;
    }
    boolean wasUnreachable = isThresholdUnreachable;
    roundStartNanos = System.nanoTime();
    isThresholdUnreachable = !threshold.admitsCandidate(newest.getLastEntry());
    boolean hasLog = states.getOrDefault(self, MemberState.UNKNOWN).lastIndex() >= 0;
    if (wasUnreachable
        && isThresholdUnreachable
        && hasLog
        && threshold.lowerDurably(newest.getLastEntry())) {
      LOG.warn(
          "shard {}: no gateway's log reaches the vote threshold; lowered it to {}",
          shard,
          threshold);
    }
  }
}
