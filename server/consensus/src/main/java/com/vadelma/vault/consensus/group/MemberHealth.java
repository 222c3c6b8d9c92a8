package com.vadelma.vault.consensus.group;

/** Whether a member could serve its shard as the leader, by its {@link HealthMonitor}. */
enum MemberHealth {
  FAULTY,
  /** It recently gave up the leadership for a fault, and takes it back only in an emergency. */
  RECOVERING,
  HEALTHY
}
