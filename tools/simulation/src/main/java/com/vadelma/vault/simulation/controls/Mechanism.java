package com.vadelma.vault.simulation.controls;

/** A mechanism that a control run may switch off, through {@link ControlMechanisms}. */
public enum Mechanism {
  /** Serves popular records without reading from providers. */
  CACHE,
  /** Relocates the live entries of each page that is read, so that no label is read twice. */
  READ_ONCE,
  /**
   * Delays each entry of the shuffle pool at random. Command-line options use this name, which is
   * that of the setting for the pool's minimum size.
   */
  RELOCATION_FLOOR,
  /** Logs the entries of a log extent at risk again, instead of flushing the shuffle pool. */
  LOG_REWRITES,
  /** Writes pads long before the page that uses them. */
  PAD_POOL,
  /** Fills each read round and log batch to 8 pages with cover traffic. */
  ROUND_FLOOR,
  /** Raises the floor of a busy shard's log batches, and fills them to whole groups of 8 pages. */
  LOG_PADDING,
  /** Makes a quiet shard send both a log batch and a read round, for a store or a miss. */
  STORE_COVER,
  /** Sorts each request by label. */
  LABEL_ORDER,
  /** Limits the fragments of one record in a read round or log batch. */
  FRAGMENT_SPREADING,

  /** Reads a second closing share of the same age with the page of a cache miss. */
  DECOY_READS,
  /** Reads the four shares of a page that no client waits for in different rounds. */
  STAGGERED_READS,
  /** Gives each provider its own order of the pages that a new leader reads again. */
  REFILL_ORDERS,
  /** Sweeps pages in write order, live or dead, and not as soon as they die. */
  WRITE_ORDER_SWEEP,
  /** Reads pages that have no live entry, as decoys or in the sweep. */
  DEAD_PAGE_READS
}
