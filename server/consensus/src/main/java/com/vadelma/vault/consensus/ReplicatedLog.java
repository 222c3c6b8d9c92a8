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
   * Returns the term in which this member opened its log, or the one before if it has since heard
   * from the leader of that term. If other members that form a majority may have opened theirs
   * later, returns their term. Entries up to that term may come from restored disks, or precede
   * entries that all holders have lost. A log that has no disks returns -1.
   */
  default long getStartTerm() {
    return -1;
  }
}
