package com.vadelma.vault.simulation.controls;

/** A mechanism that a control run may switch off, through {@link ControlMechanisms}. */
public enum Mechanism {
  /** Serves popular records without reading from providers. */
  CACHE,
  /** Relocates the live entries of each page that is read, so that no label is read twice. */
  READ_ONCE,
  /**
   * Delays each relocation by a random number of rounds. Command-line options use this name, which
   * is that of the setting for the relocation pool's minimum size.
   */
  RELOCATION_FLOOR,
  /** Writes pads long before the page that uses them. */
  PAD_POOL,
  /** Fills each round to 8 reads and 8 writes with cover traffic. */
  ROUND_FLOOR,
  /** Makes a quiet round with a store read a random group, as one with a cache miss does. */
  STORE_COVER,
  /** Sorts each request by label. */
  LABEL_ORDER,
  /** Limits the fragments of one record in a round and closes them at different providers. */
  FRAGMENT_SPREADING,
  /** Takes cover reads from the fixed group of 8 pages that the requested page belongs to. */
  PAGE_GROUPS,
  /** Reads a second closing share of the same age with the page of a cache miss. */
  DECOY_READS,
  /** Reads the four shares of a page that no client waits for in different rounds. */
  STAGGERED_READS,
  /** Sweeps pages in write order, live or dead, and not as soon as they die. */
  WRITE_ORDER_SWEEP,
  /** Reads pages that have no live entry, as decoys or in the sweep. */
  DEAD_PAGE_READS
}
