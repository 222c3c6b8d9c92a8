package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this member could serve its shard, in any role. It counts the 40 ms ticks of the
 * member's thread instead of time, so a pause of the whole process is no fault.
 *
 * <p>A member is {@link MemberHealth#FAULTY} well before it must give up the leadership. A fault
 * that all members share therefore leaves no target for a transfer. Used by the member's thread
 * only, except for {@link #getHealth}.
 */
final class HealthMonitor {
  static final int FAULTY_AFTER_TICKS = 25;
  static final int HANDOVER_AFTER_TICKS = 75;
  static final int RECOVERY_TICKS = 500;

  private final String self;
  private final ReplicaHost host;
  private final BooleanSupplier hasFreeSpace;
  private volatile MemberHealth health = MemberHealth.HEALTHY;
  private String fault = "";
  private int faultTickCount;
  private int remainingRecoveryTicks;

  HealthMonitor(String self, ReplicaHost host, BooleanSupplier hasFreeSpace) {
    this.hasFreeSpace = hasFreeSpace;
    this.self = self;
    this.host = host;
  }

  /** {@code hasProgress} is false if the log or the state machine finished none of its work. */
  void recordTick(MemberState state, Map<String, PeerReport> reports, boolean hasProgress) {
    fault = hasProgress ? describeFault(state, reports) : "its disk or its shard thread is stalled";
    if (fault.isEmpty()) {
      faultTickCount = 0;
      remainingRecoveryTicks = Math.max(0, remainingRecoveryTicks - 1);
    } else {
      faultTickCount = Math.min(faultTickCount + 1, HANDOVER_AFTER_TICKS);
    }
    if (faultTickCount >= FAULTY_AFTER_TICKS) {
      health = MemberHealth.FAULTY;
    } else {
      health = remainingRecoveryTicks > 0 ? MemberHealth.RECOVERING : MemberHealth.HEALTHY;
    }
  }

  private String describeFault(MemberState state, Map<String, PeerReport> reports) {
    if (!hasFreeSpace.getAsBoolean()) {
      return "its disk is full";
    }
    if (!host.mayLead()) {
      return "its keyring, credentials or membership may be outdated";
    }
    List<PeerReport> peers =
        state.members().stream().map(reports::get).filter(Objects::nonNull).toList();
    if (2 * (peers.size() + 1) <= state.members().size()) {
      return "it reaches no majority of the members";
    }
    return !peers.isEmpty()
            && peers.stream().allMatch(peer -> peer.service().unroutableGateways().contains(self))
        ? "no other member can forward requests to it"
        : "";
  }

  MemberHealth getHealth() {
    return health;
  }

  /** Returns the fault of the last tick, or an empty string. */
  String getFault() {
    return fault;
  }

  boolean requiresHandover() {
    return faultTickCount == HANDOVER_AFTER_TICKS;
  }

  /** Keeps this member {@link MemberHealth#RECOVERING} for a time after its fault has ended. */
  void recordHandover() {
    remainingRecoveryTicks = RECOVERY_TICKS;
  }
}
