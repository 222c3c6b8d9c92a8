package com.vadelma.vault.client;

import org.jspecify.annotations.Nullable;

/**
 * The condition and idempotency key of a store or delete, and the media type of a store.
 *
 * @param ifMatch the ETag that the record must have, or null
 * @param ifAbsent whether the record must not exist
 * @param idempotencyKey the caller's key; if null, a client that retries generates one
 * @param mediaType the Content-Type that fetches will return, or null; a delete ignores it
 */
public record WriteOptions(
    @Nullable String ifMatch,
    boolean ifAbsent,
    @Nullable String idempotencyKey,
    @Nullable String mediaType) {
  public static final WriteOptions UNCONDITIONAL = new WriteOptions(null, false, null);
  public static final WriteOptions IF_ABSENT = new WriteOptions(null, true, null);

  public WriteOptions {
    if (ifMatch != null && ifMatch.isBlank()) {
      throw new IllegalArgumentException("ifMatch is empty; give the record's ETag");
    }
    if (mediaType != null) {
      RecordLimits.checkMediaType(mediaType);
    }
  }

  public WriteOptions(@Nullable String ifMatch, boolean ifAbsent, @Nullable String idempotencyKey) {
    this(ifMatch, ifAbsent, idempotencyKey, null);
  }

  /** Throws {@link IllegalArgumentException} if {@code etag} is null. */
  public static WriteOptions ifMatch(String etag) {
    if (etag == null) {
      throw new IllegalArgumentException("etag is null; use IF_ABSENT or UNCONDITIONAL instead");
    }
    return new WriteOptions(etag, false, null);
  }

  public WriteOptions withIdempotencyKey(String key) {
    return new WriteOptions(ifMatch, ifAbsent, key, mediaType);
  }

  public WriteOptions withMediaType(@Nullable String newMediaType) {
    return new WriteOptions(ifMatch, ifAbsent, idempotencyKey, newMediaType);
  }

  /** Omits the media type, which is as secret as the body. */
  @Override
  public String toString() {
    return "WriteOptions[ifMatch=%s, ifAbsent=%s, idempotencyKey=%s]"
        .formatted(ifMatch, ifAbsent, idempotencyKey);
  }
}
