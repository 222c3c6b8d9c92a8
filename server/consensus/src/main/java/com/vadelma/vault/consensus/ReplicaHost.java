package com.vadelma.vault.consensus;

import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Owns the state machines of the groups that a {@code ConsensusServer} hosts. Thread-safe. */
public interface ReplicaHost {
  /** Returns an empty state machine for {@code shard}, of which this gateway is now a member. */
  LogStateMachine openReplica(int shard);

  /** This gateway has left the group of {@code shard}. Not called when the server closes. */
  void closeReplica(int shard);

  /**
   * Returns the measurements of the providers if shards move by the comparison of gateways. The
   * methods on provider access, round trips and write access must then keep their defaults.
   */
  default Optional<ProviderDelays> findProviderDelays() {
    return Optional.empty();
  }

  /** Returns at once whether this gateway could serve the groups that it leads. */
  default ProviderAccess getProviderAccess() {
    return ProviderAccess.CONNECTED;
  }

  /** Returns whether this process is still compiling a leader's code, and should not lead yet. */
  default boolean isWarmingUp() {
    return false;
  }

  /** Returns the lasting round trip time to the slowest provider, or 0 if it is not known yet. */
  default long getProviderRoundTripMillis() {
    return 0;
  }

  /** Returns whether a replica of this gateway would start to serve if it were elected now. */
  default boolean mayLead() {
    return true;
  }

  /** Returns the gateways to which this one can forward no request, not even through a relay. */
  default Set<String> getUnroutableGateways() {
    return Set.of();
  }

  default WriteAccess getWriteAccess() {
    return WriteAccess.UNKNOWN;
  }

  /** Returns the bytes that this process can still write to the disk of {@code directory}. */
  default long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  /** Sets the providers to which other gateways cannot write, so that this one probes them. */
  default void setSuspectedProviders(Set<Integer> providers) {}

  /** An fsync failed or an invariant broke. The host must stop the process. */
  void onFatalError(Throwable cause);
}
