package com.vadelma.vault.directory.damage;

/**
 * The state of a slot that was missing or forged when it was read. Stored by ordinal: append only.
 *
 * <pre>
 * MISSING  -> RETURNED    a retry has read it
 * RETURNED -> MISSING     a later read has failed, or a new leader lacks its correction
 * MISSING  -> ABANDONED   an operator has given it up
 * </pre>
 */
public enum SlotState {
  /** Its extent is kept, and the slot is retried. */
  MISSING,
  /** Its extent is kept until jobs have had the time to repair any block that lacks it. */
  RETURNED,
  /** Its extent is not kept. A block that lacks it stays unreadable. */
  ABANDONED
}
