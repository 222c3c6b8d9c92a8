package com.vadelma.vault.simulation;

import java.util.function.Supplier;

/** What the simulation checks beside the history rules. The numbers are the design's invariants. */
public enum Invariant {
  /**
   * 1: no slot is proposed before each provider has acknowledged two copies of its share, or k + 1
   * pieces of its stripe.
   */
  SHARES_DURABLE_BEFORE_PROPOSAL,
  /** 1: the pads of a new page have such a quorum among the nodes that its leader reaches. */
  PADS_SURVIVE_A_LOSS,
  /** 2: each entry that the directory names lies in a page whose four shares are stored. */
  LIVE_ENTRIES_ARE_STORED,
  /** 3: between a request and its answer, a log entry commits and each provider replies. */
  ANSWER_FOLLOWS_BARRIER,
  /** 4: no operation has two answers. The history rules check that a refusal has no effect. */
  ANSWERED_AT_MOST_ONCE,
  /** 4: a store or delete is proposed only after each provider has replied since it arrived. */
  WRITE_FOLLOWS_CONTACT,
  /** 4: a proposed store cannot be refused, so the directory must not send it back for a round. */
  PROPOSED_STORE_IS_DECIDED,
  /** 5: an extent is released only after its fence, and deleted only after its release. */
  NO_DELETE_WHILE_REFERENCED,
  /** 5 and 9: no log extent is released while a refill would read one of its pages. */
  LOG_IS_KEPT_UNTIL_FLUSHED,
  /** 6: all shares have one size. */
  ONE_ITEM_SIZE,
  /** 6: no label, extent name or owner reaches two providers. */
  NO_IDENTIFIER_AT_TWO_PROVIDERS,
  /** 1 and 7: a label is written in one round, so shares are immutable. */
  LABEL_WRITTEN_ONCE,
  /**
   * 7: in a run without faults, a label is read in at most one round, except to rebuild another.
   */
  LABEL_READ_ONCE,
  /** 8: no two shares are equal, so no pad is sent twice. */
  SHARES_ARE_DISTINCT,
  /** 9: a leader never reads a log page that it wrote. */
  LOG_IS_NOT_READ_ON_DEMAND,
  /**
   * 9: a new leader reads every log page, live or dead, of the chunks that its copy does not cover.
   */
  REFILL_READS_THE_WHOLE_WINDOW,
  /** A copy of the shuffle pool has every live entry of the pages that it claims to cover. */
  ADOPTED_COPY_IS_COMPLETE,
  /** A gateway drops a body from its copy when it applies the delete, store or relocation. */
  COPY_HOLDS_ONLY_LIVE_ENTRIES,
  /** 13: only an outdated extent ends a delay early, and a requested entry gets a whole one. */
  DELAYS_ARE_NOT_SHORTENED,
  /** No provider receives more than half of a leader's log pages, apart from one extent. */
  NO_PROVIDER_CLOSES_MOST_OF_THE_LOG,
  /** Without faults, the window and the log's slots are bounded by the shuffle pool's delay. */
  LOG_IS_BOUNDED,
  /** A node replaces another only if a quorum of the new replicas have reported each share. */
  REPLACEMENT_KEEPS_COPIES,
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
  /** After faults end, every share of a live page returns to three copies or a whole stripe. */
  REDUNDANCY_RETURNS,
  /**
   * 14: the leader reports each extent that would not survive the loss of two machines, or of all
   * but one of fewer than three.
   */
  REDUNDANCY_COUNTS_MACHINES,
  /**
   * 12: without requests, writes stop, whatever one provider does. Only the erasure deadline starts
   * them again.
   */
  WRITES_STOP,
  /** 12: whatever one provider does, the other nodes' disk use stays bounded. */
  DISK_USE_IS_BOUNDED,
  /** After a key rotation, no byte of an earlier share stays on the disk of a healthy node. */
  OLD_SHARES_ARE_ERASED,
  /** The sweep replaces every extent of release 0.1.0. */
  OLD_EXTENTS_ARE_CONVERTED,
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

  /** The stored slots are bounded by the live data. */
  SPACE_IS_BOUNDED,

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
