package com.vadelma.vault.simulation;

import java.util.function.Supplier;

/** What the simulation checks beside the history rules. The numbers are the design's invariants. */
public enum Invariant {
  /**
   * 1: no slot is proposed before each provider has acknowledged two copies of its share, or k + 1
   * pieces of its stripe.
   */
  SHARES_DURABLE_BEFORE_PROPOSAL,
  /** 3: between a request and its answer, a log entry commits and each provider replies. */
  ANSWER_FOLLOWS_BARRIER,
  /** 4: no operation has two answers. The history rules check that a refusal has no effect. */
  ANSWERED_AT_MOST_ONCE,
  /** 4: a store or delete is proposed only after each provider has replied since it arrived. */
  WRITE_FOLLOWS_CONTACT,
  /** 5: an extent is released only after its fence, and deleted only after its release. */
  NO_DELETE_WHILE_REFERENCED,
  /** 1 and 7: a label is written in one round, so shares are immutable. */
  LABEL_WRITTEN_ONCE,
  /** A directory rebuilt from the backup holds every acknowledged delete, and reports no damage. */
  RECOVERY_KEEPS_DELETES,
  /** The stores that such a directory lacks were acknowledged within one second. */
  RECOVERY_LOSES_UNDER_A_SECOND,
  /** No gateway, not even a deposed leader, asks for a recovery while the log is intact. */
  NO_FALSE_RECOVERY_REQUEST,
  /** No proposal exceeds the limit of the real log, at which a gateway halts. */
  LOG_ENTRY_FITS_THE_LOG,
  /** Replicas that applied one log, through any checkpoints, hold one directory. */
  REPLICAS_AGREE,
  /** Without faults, nothing is refused. After faults end, service resumes. */
  MAKES_PROGRESS,
  /** After faults end, every share of a live slot returns to three copies or a whole stripe. */
  REDUNDANCY_RETURNS,
  /**
   * 12: without requests, writes stop, whatever one provider does. Only the erasure deadline starts
   * them again.
   */
  WRITES_STOP,
  /** 12: whatever one provider does, the other nodes' disk use stays bounded. */
  DISK_USE_IS_BOUNDED,
  /** After a key rotation, no byte of an earlier share stays on the disk of a healthy node. */
  OLD_SHARES_ARE_ERASED,
  /** A child is active only while its parent refuses the hash class, also after any recovery. */
  ONE_SHARD_SERVES_A_HASH,
  /** A parent drops a hash class only while its child is active, also after any recovery. */
  DROP_FOLLOWS_ACTIVATION,
  /** After a split, each shard holds only the records that it serves. */
  SHARD_HOLDS_ONLY_ITS_RECORDS,
  /** No put names an extent before the command that assigns the name has committed. */
  NAME_COMMITS_BEFORE_PUT,
  /** No get selects a slot before a round, job or mark of damage that reads it has committed. */
  SLOT_READ_FOLLOWS_COMMIT,
  /** No two steps select the same slot of an array. */
  SLOT_SELECTED_ONCE,
  /** Once a shard is idle, no node holds an extent that the directory has released. */
  NO_LEFTOVER_EXTENTS,
  /** A query returns each record that had the key from its first request to its last. */
  QUERY_IS_COMPLETE,
  /** A query returns no record twice, and none whose fetched version was stored without the key. */
  QUERY_IS_EXACT;

  /** A broken invariant, which ends the run. */
  public static final class ViolatedException extends RuntimeException {
    public final Invariant invariant;

    ViolatedException(Invariant invariant, String message) {
      super(message);
      this.invariant = invariant;
    }
  }

  public void check(boolean holds, Supplier<String> message) {
    if (!holds) {
      throw new ViolatedException(this, message.get());
    }
  }
}
