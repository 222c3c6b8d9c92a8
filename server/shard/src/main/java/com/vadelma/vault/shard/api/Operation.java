package com.vadelma.vault.shard.api;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import org.jspecify.annotations.Nullable;

/** A client's request to one shard. The shard keeps the arrays, so callers must not modify them. */
public sealed interface Operation {
  int MAX_ID_BYTES = 256;
  int MAX_BODY_BYTES = 16 << 20;

  RecordTag tag();

  Precondition precondition();

  /** {@link Requester#DEFAULT} unless {@link #withRequester} has set another. */
  Requester requester();

  Operation withRequester(Requester newRequester);

  /** Returns whether this is a write that must not be proposed any more. */
  default boolean hasExpired() {
    return this instanceof Write write && write.deadline().hasExpired();
  }

  /**
   * Reads a record. It returns just the version and size with {@code metadataOnly}, or if the body
   * exceeds {@code maxBodyBytes}. A leader of release 0.2.0 ignores that limit.
   *
   * @param watchesAbsence whether {@link Outcome.NotFound} is to have an absence version
   */
  record Fetch(
      RecordTag tag,
      Precondition precondition,
      boolean metadataOnly,
      int maxBodyBytes,
      boolean watchesAbsence,
      Requester requester)
      implements Operation {
    @Override
    public Fetch withRequester(Requester newRequester) {
      return new Fetch(tag, precondition, metadataOnly, maxBodyBytes, watchesAbsence, newRequester);
    }

    public Fetch(
        RecordTag tag,
        Precondition precondition,
        boolean metadataOnly,
        int maxBodyBytes,
        boolean watchesAbsence) {
      this(tag, precondition, metadataOnly, maxBodyBytes, watchesAbsence, Requester.DEFAULT);
    }

    public Fetch(RecordTag tag, Precondition precondition, boolean metadataOnly, int maxBodyBytes) {
      this(tag, precondition, metadataOnly, maxBodyBytes, false);
    }

    public Fetch(RecordTag tag, Precondition precondition, boolean metadataOnly) {
      this(tag, precondition, metadataOnly, MAX_BODY_BYTES);
    }
  }

  /** A store or a delete. */
  sealed interface Write extends Operation {
    @Nullable IdempotencyKey idempotencyKey();

    WriteDeadline deadline();
  }

  /** Creates or replaces a record. */
  record Store(
      RecordTag tag,
      Precondition precondition,
      @Nullable IdempotencyKey idempotencyKey,
      byte[] id,
      byte[] body,
      MediaType mediaType,
      IndexKeys indexKeys,
      WriteDeadline deadline,
      Requester requester)
      implements Write {
    @Override
    public Store withRequester(Requester newRequester) {
      return new Store(
          tag,
          precondition,
          idempotencyKey,
          id,
          body,
          mediaType,
          indexKeys,
          deadline,
          newRequester);
    }

    public Store withIndexKeys(IndexKeys newKeys) {
      return new Store(
          tag, precondition, idempotencyKey, id, body, mediaType, newKeys, deadline, requester);
    }

    /** Creates a store without index keys. */
    public Store(
        RecordTag tag,
        Precondition precondition,
        @Nullable IdempotencyKey idempotencyKey,
        byte[] id,
        byte[] body,
        MediaType mediaType,
        WriteDeadline deadline) {
      this(
          tag,
          precondition,
          idempotencyKey,
          id,
          body,
          mediaType,
          IndexKeys.NONE,
          deadline,
          Requester.DEFAULT);
    }

    /** Creates a store without a deadline. */
    public Store(
        RecordTag tag,
        Precondition precondition,
        @Nullable IdempotencyKey idempotencyKey,
        byte[] id,
        byte[] body,
        MediaType mediaType) {
      this(tag, precondition, idempotencyKey, id, body, mediaType, WriteDeadline.NONE);
    }

    /** Creates a store without a media type. */
    public Store(
        RecordTag tag,
        Precondition precondition,
        @Nullable IdempotencyKey idempotencyKey,
        byte[] id,
        byte[] body) {
      this(tag, precondition, idempotencyKey, id, body, MediaType.NONE);
    }
  }

  /** Deletes a record, present or not. */
  record Delete(
      RecordTag tag,
      Precondition precondition,
      @Nullable IdempotencyKey idempotencyKey,
      WriteDeadline deadline,
      Requester requester)
      implements Write {
    @Override
    public Delete withRequester(Requester newRequester) {
      return new Delete(tag, precondition, idempotencyKey, deadline, newRequester);
    }

    public Delete(
        RecordTag tag,
        Precondition precondition,
        @Nullable IdempotencyKey idempotencyKey,
        WriteDeadline deadline) {
      this(tag, precondition, idempotencyKey, deadline, Requester.DEFAULT);
    }

    /** Creates a delete without a deadline. */
    public Delete(
        RecordTag tag, Precondition precondition, @Nullable IdempotencyKey idempotencyKey) {
      this(tag, precondition, idempotencyKey, WriteDeadline.NONE);
    }
  }
}
