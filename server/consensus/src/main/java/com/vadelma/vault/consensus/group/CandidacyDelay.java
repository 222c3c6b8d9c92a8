package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.function.Supplier;

/**
 * Leaves the first election after a start to the preferred leader. Members load a large checkpoint
 * at different speeds, so the fastest gateways would win all their groups. Each would then refill
 * several shards over one link, and no shard can move before its refill has ended. Thread-safe.
 */
final class CandidacyDelay {
  /** The longest delay, as a multiple of the time in which this member loaded its checkpoint. */
  private static final int LOAD_TIME_MULTIPLE = 3;

  private final ConsensusConfig config;
  private final int shard;
  private final PeerMonitor monitor;
  private volatile long endNanos = System.nanoTime();

  CandidacyDelay(ConsensusConfig config, int shard, PeerMonitor monitor) {
    this.monitor = monitor;
    this.config = config;
    this.shard = shard;
  }

  /** Call it when the checkpoint, whose load began at {@code startNanos}, has been loaded. */
  void recordLoad(long startNanos) {
    long now = System.nanoTime();
    endNanos = now + LOAD_TIME_MULTIPLE * (now - startNanos);
  }

  /** Ends the delay once {@code state} has a leader. */
  void recordState(MemberState state) {
    if (state.leader() != null) {
      endNanos = System.nanoTime();
    }
  }

  /** Returns whether the preferred leader is another gateway that is running and could win. */
  boolean isDelayed(Supplier<MemberState> ownState) {
    if (System.nanoTime() - endNanos >= 0) {
      return false;
    }
    PeerReport report = monitor.getReports().get(config.getDesiredMembers(shard).getFirst());
    if (report == null || report.isDraining()) {
      return false;
    }
    MemberState preferred = report.getState(shard);
    return !preferred.isLogKnown()
        || preferred.getLastEntry().compareTo(ownState.get().getLastEntry()) >= 0;
  }
}
