package com.vadelma.vault.shard.api;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import org.jspecify.annotations.Nullable;

/** A shard's answer to an {@link Operation}. A version is the record's ETag. */
public sealed interface Outcome {
  /** The record. The arrays are shared with the cache and must not be modified. */
  record Found(long version, byte[] id, byte[] body, MediaType mediaType, IndexKeys indexKeys)
      implements Outcome {
    /** Creates a record without index keys. */
    public Found(long version, byte[] id, byte[] body, MediaType mediaType) {
      this(version, id, body, mediaType, IndexKeys.NONE);
    }

    /** Creates a record without a media type. */
    public Found(long version, byte[] id, byte[] body) {
      this(version, id, body, MediaType.NONE);
    }
  }

  /**
   * The answer to a fetch with {@code metadataOnly}, which reads no block.
   *
   * @param mediaType null if it is unknown, because the record is not cached
   */
  record Metadata(long version, int size, @Nullable MediaType mediaType) implements Outcome {}

  /** A fetch's {@code If-None-Match} names the current version. */
  record NotModified(long version) implements Outcome {}

  /**
   * The record does not exist.
   *
   * @param absenceVersion matches a store's {@code If-Match} until the record is written; 0 unless
   *     the fetch had {@code watchesAbsence}
   */
  record NotFound(long absenceVersion) implements Outcome {
    public NotFound() {
      this(0);
    }
  }

  /** The store took effect. {@code effect} is null from a leader of a release before 0.4.0. */
  record Stored(long version, boolean created, @Nullable WriteEffect effect) implements Outcome {
    public Stored(long version, boolean created) {
      this(version, created, null);
    }
  }

  /** The delete took effect. {@code effect} is null from a leader of a release before 0.4.0. */
  record Deleted(@Nullable WriteEffect effect) implements Outcome {
    public Deleted() {
      this(null);
    }
  }

  /** The precondition does not hold. No effect. */
  record PreconditionFailed() implements Outcome {}

  /** The idempotency key was used for a different request. No effect. */
  record IdempotencyConflict() implements Outcome {}

  /** The operation had no effect and never will, so it is safe to repeat. */
  record Refused(RefusalCause cause) implements Outcome {}

  /** The store or delete may take effect. Repeating it is safe only with an idempotency key. */
  record Unknown() implements Outcome {}

  /** Why an operation was refused. */
  enum RefusalCause {
    /** This gateway does not lead the shard; the caller should route to the leader. */
    NOT_LEADER,
    /** The directory log did not commit in time. */
    NO_QUORUM,
    /** A provider is unreachable, or too few of its nodes accept writes. */
    PROVIDER_UNAVAILABLE,
    /** A queue is full. */
    OVERLOADED,
    /** A provider is out of space. */
    DISK_FULL,
    /** A block of the record is missing or corrupt at every replica of a provider. */
    PAGE_UNREADABLE,
    /** The providers hold data that the directory does not know; it must be recovered. */
    RECOVERY_REQUIRED,
    /**
     * A split is moving the record or has moved it. The caller should try the other of parent and
     * child; both refuse during the cutover.
     */
    WRONG_SHARD
  }
}
