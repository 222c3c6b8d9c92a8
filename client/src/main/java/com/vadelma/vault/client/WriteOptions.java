package com.vadelma.vault.client;

import org.jspecify.annotations.Nullable;

/**
 * The condition and idempotency key of a store or delete.
 *
 * @param ifMatch the ETag that the record must have, or null
 * @param ifAbsent whether the record must not exist
 * @param idempotencyKey the caller's key; if null, a client that retries generates one
 */
public record WriteOptions(
    @Nullable String ifMatch, boolean ifAbsent, @Nullable String idempotencyKey) {
  public static final WriteOptions UNCONDITIONAL = new WriteOptions(null, false, null);
  public static final WriteOptions IF_ABSENT = new WriteOptions(null, true, null);

  public static WriteOptions ifMatch(String etag) {
    return new WriteOptions(etag, false, null);
  }

  public WriteOptions withIdempotencyKey(String key) {
    return new WriteOptions(ifMatch, ifAbsent, key);
  }
}
