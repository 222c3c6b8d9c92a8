package com.vadelma.vault.shard.records;

import com.vadelma.vault.shard.core.Invariants;

/**
 * The states of a {@link PendingStore}.
 *
 * <pre>
 * ACCEPTED -> QUEUED     it needs a page
 * ACCEPTED -> ATTACHED   its precondition is expected to fail
 * QUEUED   -> ATTACHED   an unconditional store of the same record supersedes it
 * QUEUED   -> WRITING    a log batch takes some of its entries
 * WRITING  -> QUEUED     it has more entries, or a page failed
 * WRITING  -> PROPOSED   all its pages are durable
 * ATTACHED -> PROPOSED   the store that it is attached to is proposed
 * ATTACHED -> QUEUED     it needs a page after all, or that store is abandoned
 * PROPOSED -> QUEUED     the directory rejected a page
 * PROPOSED -> DECIDED    the directory has its result; the answer may wait for the backup
 * any      -> ABANDONED  it is refused, or its outcome is unknown
 * </pre>
 */
enum StoreState implements Invariants.State<StoreState> {
  ACCEPTED,
  QUEUED,
  ATTACHED,
  WRITING,
  PROPOSED,
  DECIDED,
  ABANDONED;

  @Override
  public boolean canPrecede(StoreState next) {
    return switch (this) {
      case ACCEPTED -> next == QUEUED || next == ATTACHED || next == ABANDONED;
      case QUEUED -> next == ATTACHED || next == WRITING || next == ABANDONED;
      case ATTACHED, WRITING -> next == QUEUED || next == PROPOSED || next == ABANDONED;
      case PROPOSED -> next == QUEUED || next == DECIDED || next == ABANDONED;
      case DECIDED -> next == ABANDONED;
      case ABANDONED -> false;
    };
  }
}
