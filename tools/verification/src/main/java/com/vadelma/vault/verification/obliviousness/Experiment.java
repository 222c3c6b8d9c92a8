package com.vadelma.vault.verification.obliviousness;

/** A workload, and the checks on what providers see of it. */
public enum Experiment {
  /** Equal requests under two sets of secrets. */
  SECRETS,
  /** Hits, misses and fetches of absent records, with equal volumes. */
  VOLUMES,
  /** The same, while providers delay, forge and withhold. */
  FAULTY_VOLUMES,
  /** Phases with recently used and with unused records, and cold changes of leader. */
  REQUEST_LOGS,
  /** Records of Zipfian popularity and charts, for the classifiers that link accesses. */
  LINKING,
  /** The same, while providers delay, forge and withhold. */
  FAULTY_LINKING,
  /** Charts of 32 records in one shard, for the classifier that sees only volumes. */
  CHARTS,
  /** Charts of 250 records in 16 shards, for the same classifier. */
  SHARDED_CHARTS,
  /** The phases of {@link #REQUEST_LOGS} on a local cluster of unmodified processes. */
  PROCESSES
}
