package com.vadelma.vault.directory;

/**
 * What a command did.
 *
 * @param version the version that a store created; for a repeated request, the first one's
 * @param repeated whether an idempotency key supplied this result and nothing changed
 * @param previousVersion the version that the command replaced or deleted; otherwise 0
 */
public record Result(Status status, long version, boolean repeated, long previousVersion) {
  public static final Result APPLIED = new Result(Status.APPLIED, 0, false);
  public static final Result REJECTED = new Result(Status.REJECTED, 0, false);

  /** Stored in snapshots by ordinal: append only. */
  public enum Status {
    APPLIED,
    /** The command names a block or an extent that cannot take it. Nothing changed. */
    REJECTED,
    CREATED,
    REPLACED,
    DELETED,
    PRECONDITION_FAILED,
    IDEMPOTENCY_CONFLICT
  }

  public Result(Status status, long version, boolean repeated) {
    this(status, version, repeated, Precondition.ABSENT);
  }

  /** Returns whether this command, not an earlier one with its key, stored or deleted a record. */
  public boolean changesRecord() {
    return !repeated
        && (status == Status.CREATED || status == Status.REPLACED || status == Status.DELETED);
  }

  public static Result of(boolean applied) {
    return applied ? APPLIED : REJECTED;
  }
}
