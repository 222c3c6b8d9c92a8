package com.vadelma.vault.directory.damage;

/** A slot that was missing or forged when it was read. */
public record DamagedSlot(SlotId slot, State state) {
  /**
   * Stored by ordinal: append only.
   *
   * <pre>
   * MISSING  -> RETURNED    a retry has read it
   * RETURNED -> MISSING     a later read has failed
   * either   -> ABANDONED   an operator has given it up
   * </pre>
   */
  public enum State {
    /** Its extent is kept, and the slot is retried. */
    MISSING,

    /** Its extent is kept until jobs have had the time to repair any block that lacks it. */
    RETURNED,

    /** Its extent is not kept. A block that lacks it stays unreadable. */
    ABANDONED
  }
}
