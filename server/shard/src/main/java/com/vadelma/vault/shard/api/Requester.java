package com.vadelma.vault.shard.api;

/**
 * Whose operation this is. A shard divides its queues and memory among requesters. It never reaches
 * the Raft log or a provider.
 *
 * @param id identifies the credential, or is a constant for the system's own work
 */
public record Requester(long id, Priority priority) {
  public static final Requester DEFAULT = new Requester(0, Priority.INTERACTIVE);

  /** The copy of a split. */
  public static final Requester SPLIT = new Requester(1, Priority.BULK);

  /** Highest first. Sent by ordinal. */
  public enum Priority {
    INTERACTIVE,
    /** Gets the capacity that interactive operations leave, and must retry after a refusal. */
    BULK
  }

  public boolean isBulk() {
    return priority == Priority.BULK;
  }

  public Requester toBulk() {
    return new Requester(id, Priority.BULK);
  }
}
