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

  /** Returns the measurements of the providers. Without them, shards follow the placement alone. */
  default Optional<ProviderDelays> findProviderDelays() {
    return Optional.empty();
  }

  /** Returns whether this process is still compiling a leader's code, and should not lead yet. */
  default boolean isWarmingUp() {
    return false;
  }

  /** Returns whether a replica of this gateway would start to serve if it were elected now. */
  default boolean mayLead() {
    return true;
  }

  /** Returns the gateways to which this one can forward no request, not even through a relay. */
  default Set<String> getUnroutableGateways() {
    return Set.of();
  }

  /** Returns the bytes that this process can still write to the disk of {@code directory}. */
  default long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  /** An fsync failed or an invariant broke. The host must stop the process. */
  void onFatalError(Throwable cause);
}
