package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a {@link GroupBalancer} where its shard departs from the placement. The defaults never do.
 * Used by the member's thread only, unless noted.
 */
interface MemberSelector {
  MemberSelector NONE = new MemberSelector() {};

  /** Call at each tick as the leader, before the other methods. */
  default void updateSelection(
      MemberState state, Map<String, PeerReport> reports, Set<String> readyPeers) {}

  /** Call at each tick in any other role. */
  default void clearSelection(Map<String, PeerReport> reports) {}

  /** Returns the members that replace the desired ones, if they differ. Thread-safe. */
  default Optional<List<String>> findSubstitutedMembers() {
    return Optional.empty();
  }

  /** Returns the number of gateways from which members are selected, or 0 if none is. */
  default int countCandidates() {
    return 0;
  }

  /** Returns the member that should lead instead of this gateway. */
  default Optional<String> findTarget() {
    return Optional.empty();
  }

  /** Returns whether the transfer to the target must not wait for it to become warm. */
  default boolean isUrgent() {
    return false;
  }

  /** Returns whether this gateway has a fault, as opposed to being slow. */
  default boolean hasFault() {
    return false;
  }

  default boolean canServe(PeerReport report) {
    return true;
  }

  /** Returns whether the gateway of {@code report} is not clearly slower than this one. */
  default boolean isNoSlower(PeerReport report) {
    return true;
  }

  /** Returns whether the gateway of {@code report} may take the shard for the placement's sake. */
  default boolean canReplaceLeader(PeerReport report) {
    return true;
  }

  /** Returns {@code names} without those that are clearly slower than another of them. */
  default List<String> removeSlowMembers(List<String> names, Map<String, PeerReport> reports) {
    return names;
  }

  /** Returns whether the transfer must start now. Until then, repeat the call at each tick. */
  default boolean tryBeginTransfer(String peer) {
    return true;
  }
}
