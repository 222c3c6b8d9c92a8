package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.StateMachineDriver;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import com.vadelma.vault.consensus.transport.SuccessorStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the follower that receives a leader's {@code WarmState}, and knows which members are
 * warm. Used by the member's thread only, unless noted.
 */
final class SuccessorSelector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SuccessorSelector.class);

  /** A new successor costs a copy of the whole state, so a short lag does not replace one. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

  private static final Duration MAX_DRAIN_DELAY = Duration.ofSeconds(10);

  /** A leader whose refill takes longer than this may be the cause of that. */
  private static final Duration MAX_REFILL_TIME = Duration.ofSeconds(60);

  private final int shard;
  private final StateMachineDriver driver;
  private final PeerNetwork network;
  private volatile @Nullable SuccessorStream stream;
  private volatile long drainStartNanos;
  private long lastCandidateNanos;

  /** The last term in which this member was a warm leader. */
  private long warmLeaderTerm = -1;

  private long leaderTerm = -1;
  private long leaderStartNanos;

  SuccessorSelector(int shard, StateMachineDriver driver, PeerNetwork network) {
    this.shard = shard;
    this.driver = driver;
    this.network = network;
  }

  /** Keeps the successor while it is among {@code candidates}, and otherwise takes the first. */
  void selectSuccessor(List<String> candidates) {
    SuccessorStream current = stream;
    long now = System.nanoTime();
    if (current != null && candidates.contains(current.getSuccessor())) {
      lastCandidateNanos = now;
    } else if (current == null || now - lastCandidateNanos > GRACE_PERIOD.toNanos()) {
      close();
      if (!candidates.isEmpty()) {
        LOG.info("shard {}: the successor is {}", shard, candidates.getFirst());
        stream = new SuccessorStream(candidates.getFirst(), shard, driver.getWarmState(), network);
        lastCandidateNanos = now;
      }
    }
  }

  @Nullable String findSuccessor() {
    SuccessorStream current = stream;
    return current == null ? null : current.getSuccessor();
  }

  /** Returns whether {@code peer} is the successor and lacks only the latest updates. */
  boolean isCurrent(String peer) {
    SuccessorStream current = stream;
    return current != null && current.getSuccessor().equals(peer) && current.isCurrent();
  }

  /** Thread-safe. */
  void startDraining() {
    drainStartNanos = System.nanoTime();
  }

  /** Returns whether a draining leader should first finish its stream. Thread-safe. */
  boolean delaysDrain() {
    SuccessorStream current = stream;
    return current != null
        && current.isCatchingUp()
        && System.nanoTime() - drainStartNanos < MAX_DRAIN_DELAY.toNanos();
  }

  boolean isSelfWarm() {
    return driver.getWarmState().isWarm();
  }

  boolean isSelfCatchingUp() {
    return driver.getWarmState().isCatchingUp();
  }

  /** Call it while this member does not lead, in case it wins the next election. */
  void prepareElection(
      MemberState state, Map<String, PeerReport> reports, Predicate<PeerReport> canTakeOver) {
    close();
    driver.setExpectsTransfer(findWarmerMember(state, reports, canTakeOver).isPresent());
  }

  /** Call it at each tick as the leader of {@code term}, once the earlier log is replayed. */
  void recordLeaderTick(long term) {
    if (term != leaderTerm) {
      leaderTerm = term;
      leaderStartNanos = System.nanoTime();
    }
    if (isSelfWarm()) {
      warmLeaderTerm = term;
    }
  }

  /** Returns whether this leader began cold a short time ago, and is not warm yet. */
  boolean isRefilling() {
    return warmLeaderTerm != leaderTerm
        && System.nanoTime() - leaderStartNanos < MAX_REFILL_TIME.toNanos();
  }

  /**
   * Returns a member that would serve at once, if this one would not.
   *
   * <p>A leader that has been warm keeps its shard. It turns cold while a read is late, and its
   * successor, which gets its state from it, then only seems warmer because its report is older.
   */
  Optional<String> findWarmerMember(
      MemberState state, Map<String, PeerReport> reports, Predicate<PeerReport> canTakeOver) {
    if (isSelfWarm() || (state.role() == Role.LEADER && state.term() == warmLeaderTerm)) {
      return Optional.empty();
    }
    return state.members().stream()
        .filter(
            peer -> {
              PeerReport report = reports.get(peer);
              return report != null
                  && report.isWarm(shard)
                  && !report.isDraining()
                  && report.getHealth(shard) == MemberHealth.HEALTHY
                  && canTakeOver.test(report)
                  && report.getState(shard).role() == Role.FOLLOWER
                  && report.getState(shard).hasAppliedNearly(state.commitIndex());
            })
        .findFirst();
  }

  /** Completes when the successor has every update, or after a short timeout. Thread-safe. */
  CompletableFuture<Boolean> flushUpdates() {
    SuccessorStream current = stream;
    return current == null || !current.isCurrent()
        ? CompletableFuture.completedFuture(false)
        : current.flushUpdates();
  }

  /** Ends the stream. A later {@link #selectSuccessor} starts another. */
  @Override
  public void close() {
    SuccessorStream current = stream;
    stream = null;
    if (current != null) {
      current.close();
    }
  }
}
