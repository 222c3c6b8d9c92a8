package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.transport.HeartbeatChannel;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.slf4j.LoggerFactory;

/**
 * Implements {@code ReplicatedLog.confirmLeadership} for one term. Each call gets the next sequence
 * number, and is confirmed when a majority has answered heartbeats with that number or a later one.
 * journal/leadership-confirmation.md has the safety argument. Thread-safe.
 */
final class LeadershipConfirmer implements AutoCloseable {
  /** Beyond this, the oldest call is dropped. It takes minutes without a majority to get there. */
  private static final int MAX_PENDING_COUNT = 1 << 16;

  private final RaftServer.Division division;
  private final PeerNetwork network;
  private final int shard;
  private final long term;
  private final BooleanSupplier isLeading;
  private final Map<RaftPeerId, HeartbeatChannel> channels = new ConcurrentHashMap<>();

  /** The callbacks of the calls up to {@link #lastSequence}. Guarded by this. */
  private final Deque<Runnable> pending = new ArrayDeque<>();

  private volatile long lastSequence;

  LeadershipConfirmer(
      RaftServer.Division division,
      PeerNetwork network,
      int shard,
      long term,
      BooleanSupplier isLeading) {
    this.division = division;
    this.network = network;
    this.shard = shard;
    this.term = term;
    this.isLeading = isLeading;
  }

  long getTerm() {
    return term;
  }

  void confirmLeadership(Runnable onConfirmed) {
    synchronized (this) {
      if (pending.size() == MAX_PENDING_COUNT) {
        pending.remove();
      }
      pending.add(onConfirmed);
      lastSequence = lastSequence + 1;
    }
    channels.values().forEach(HeartbeatChannel::sendNewHeartbeat);
    if (division.getRaftConf().getCurrentPeers().size() == 1) {
      runConfirmedCallbacks();
    }
  }

  /**
   * Keeps one channel to each of {@code followers}. Call several times a second, and never during
   * or after {@link #close}.
   */
  void updateFollowers(List<RaftPeerId> followers) {
    channels.forEach(
        (follower, channel) -> {
          if (followers.contains(follower)) {
            channel.repeatHeartbeat();
          } else {
            channels.remove(follower);
            channel.close();
          }
        });
    for (RaftPeerId follower : followers) {
      channels.computeIfAbsent(follower, this::openChannel);
    }
  }

  /** Call it also from time to time, because a change of members can complete a majority. */
  void runConfirmedCallbacks() {
    for (Runnable callback : removeConfirmedCallbacks()) {
      try {
        callback.run();
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(LeadershipConfirmer.class)
            .error("shard {}: the callback of a leadership confirmation failed", shard, e);
      }
    }
  }

  @Override
  public void close() {
    channels.values().forEach(HeartbeatChannel::close);
  }

  private HeartbeatChannel openChannel(RaftPeerId follower) {
    return new HeartbeatChannel(
        network, follower.toString(), shard, term, () -> lastSequence, this::runConfirmedCallbacks);
  }

  private synchronized List<Runnable> removeConfirmedCallbacks() {
    if (pending.isEmpty()) {
      return List.of();
    }
    RaftConfiguration configuration = division.getRaftConf();
    long confirmedSequence =
        findConfirmedSequence(
            configuration.getCurrentPeers(),
            configuration.getPreviousPeers(),
            this::getAnsweredSequence);
    // This is the leader's own answer. It comes last, so the configuration was also of this term.
    if (!isLeading.getAsBoolean()) {
      return List.of();
    }
    List<Runnable> confirmed = new ArrayList<>();
    while (pending.size() > lastSequence - confirmedSequence) {
      confirmed.add(pending.remove());
    }
    return confirmed;
  }

  private long getAnsweredSequence(RaftPeer voter) {
    HeartbeatChannel channel = channels.get(voter.getId());
    long followerSequence = channel == null ? 0 : channel.getAnsweredSequence();
    return voter.getId().equals(division.getId()) ? lastSequence : followerSequence;
  }

  /**
   * Returns the highest sequence number that a majority of {@code voters} has answered, and one of
   * {@code oldVoters} unless that is empty.
   */
  static <T> long findConfirmedSequence(
      Collection<T> voters, Collection<T> oldVoters, ToLongFunction<T> getSequence) {
    long sequence = findMajoritySequence(voters, getSequence);
    return oldVoters.isEmpty()
        ? sequence
        : Math.min(sequence, findMajoritySequence(oldVoters, getSequence));
  }

  private static <T> long findMajoritySequence(
      Collection<T> voters, ToLongFunction<T> getSequence) {
    long[] sequences = voters.stream().mapToLong(getSequence).toArray();
    Arrays.sort(sequences);
    return sequences[(sequences.length - 1) / 2];
  }
}
