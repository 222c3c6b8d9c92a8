package com.vadelma.vault.directory;

/**
 * The move of the records of {@code hashClass} from a parent shard to the new shard {@code child}.
 */
public record Handover(int child, HashClass hashClass) {
  /**
   * The parent's committed progress. Stored by ordinal: append only.
   *
   * <pre>
   * COPYING  -> FROZEN    the child has every record of the class
   * FROZEN   -> COPYING   the child is inactive, and no earlier request can activate it
   * FROZEN   -> DROPPING  the child's activation is backed up
   * DROPPING -> FINISHED  the parent has no record of the class
   * </pre>
   */
  public enum State {
    /** The parent serves the class. In every other state it refuses it. */
    COPYING,
    FROZEN,
    DROPPING,
    FINISHED;

    boolean canPrecede(State next) {
      return next.ordinal() == ordinal() + 1 || (this == FROZEN && next == COPYING);
    }
  }
}
