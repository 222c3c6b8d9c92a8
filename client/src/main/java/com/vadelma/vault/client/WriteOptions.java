package com.vadelma.vault.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The condition and idempotency key of a store or delete, and the media type and index keys of a
 * store.
 *
 * @param ifMatch the ETag that the record must have, or null
 * @param ifAbsent whether the record must not exist
 * @param idempotencyKey the caller's key; if null, a client that retries generates one
 * @param mediaType the Content-Type that fetches will return, or null; a delete ignores it
 * @param indexKeys those by which queries find the record; they replace its earlier ones
 */
public record WriteOptions(
    @Nullable String ifMatch,
    boolean ifAbsent,
    @Nullable String idempotencyKey,
    @Nullable String mediaType,
    List<String> indexKeys) {
  public static final WriteOptions UNCONDITIONAL = new WriteOptions(null, false, null);
  public static final WriteOptions IF_ABSENT = new WriteOptions(null, true, null);

  public WriteOptions {
    if (ifMatch != null && ifMatch.isBlank()) {
      throw new IllegalArgumentException("ifMatch is empty; give the record's ETag");
    }
    if (mediaType != null) {
      RecordLimits.checkMediaType(mediaType);
    }
    indexKeys = List.copyOf(indexKeys);
    RecordLimits.checkIndexKeys(indexKeys);
  }

  public WriteOptions(
      @Nullable String ifMatch,
      boolean ifAbsent,
      @Nullable String idempotencyKey,
      @Nullable String mediaType) {
    this(ifMatch, ifAbsent, idempotencyKey, mediaType, List.of());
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
    return new WriteOptions(ifMatch, ifAbsent, key, mediaType, indexKeys);
  }

  public WriteOptions withMediaType(@Nullable String newMediaType) {
    return new WriteOptions(ifMatch, ifAbsent, idempotencyKey, newMediaType, indexKeys);
  }

  public WriteOptions withIndexKeys(List<String> newIndexKeys) {
    return new WriteOptions(ifMatch, ifAbsent, idempotencyKey, mediaType, newIndexKeys);
  }

  /** Omits the media type and index keys, which are as secret as the body. */
  @Override
  public String toString() {
    return "WriteOptions[ifMatch=%s, ifAbsent=%s, idempotencyKey=%s]"
        .formatted(ifMatch, ifAbsent, idempotencyKey);
  }
}
