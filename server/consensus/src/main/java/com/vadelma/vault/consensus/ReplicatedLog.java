package com.vadelma.vault.consensus;

/** One member's handle on the replicated log of one shard. Thread-safe. */
public interface ReplicatedLog {
  /** The longest entry. Proposing a longer one is a bug, and throws. */
  int MAX_ENTRY_BYTES = (2 << 20) - 1024;

  /**
   * Appends {@code entry} without blocking, if this member still leads in {@code term}. Entries
   * proposed by one thread are appended in order. Success shows as {@link
   * LogStateMachine#applyLogEntry}.
   *
   * @param onFailure runs on any thread if the commit is not confirmed; the entry may still commit
   */
  void propose(long term, byte[] entry, Runnable onFailure);

  /**
   * Runs {@code onConfirmed} once a majority of the voters (of each half of a joint configuration)
   * has answered, in {@code term}, a heartbeat that was sent after this call. No later leader had
   * then committed an entry at the time of the call. It neither blocks, writes to a disk nor trusts
   * a clock. Concurrent calls share heartbeats.
   *
   * <p>No failure is reported, so the caller needs its own deadline. The default never confirms,
   * which is correct for a log that cannot ask its peers.
   *
   * @param onConfirmed runs at most once, on any thread, possibly before this call returns; it must
   *     not block
   */
  default void confirmLeadership(long term, Runnable onConfirmed) {}

  /**
   * Returns the term in which this member opened its log, or the one before if it has since heard
   * from the leader of that term. If other members that form a majority may have opened theirs
   * later, returns their term. Entries up to that term may come from restored disks, or precede
   * entries that all holders have lost. A log that has no disks returns -1.
   */
  default long getStartTerm() {
    return -1;
  }
}
