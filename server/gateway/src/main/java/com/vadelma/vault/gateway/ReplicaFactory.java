package com.vadelma.vault.gateway;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Shard;

/** Creates the shard replicas of one engine. */
interface ReplicaFactory {
  /** A replica and its thread. */
  record Replica(Shard shard, Scheduler scheduler) {}

  /** Adds the replica's threads and connections to {@code resources}. */
  Replica createReplica(int shard, Resources resources);

  /** Returns whether this process is too busy with a warm-up to lead. */
  default boolean isWarmingUp() {
    return false;
  }
}
