package com.vadelma.vault.bench;

/** The traffic mixes. */
enum Workload {
  /** 76% fetches, 23% stores and 1% deletes; 80% of them go to a Zipfian working set. */
  HOSPITAL,
  /** The same mix over all records evenly. */
  UNIFORM,
  /** Creates only. */
  LOAD
}
