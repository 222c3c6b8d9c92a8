package com.vadelma.vault.history;

import org.jspecify.annotations.Nullable;

/**
 * What a client sent.
 *
 * @param content the {@link Bodies#computeDigest digest} of a store's body; distinct for distinct
 *     stores of one record
 * @param ifMatch one ETag or {@link #ANY_ETAG}
 * @param ifNoneMatch one ETag or {@link #ANY_ETAG}
 */
public record Invocation(
    String recordId,
    Method method,
    @Nullable String content,
    @Nullable String ifMatch,
    @Nullable String ifNoneMatch,
    @Nullable String idempotencyKey) {
  public static final String ANY_ETAG = "*";

  /** The HTTP method. */
  public enum Method {
    GET,
    HEAD,
    PUT,
    DELETE
  }

  public static Invocation createFetch(String recordId) {
    return new Invocation(recordId, Method.GET, null, null, null, null);
  }

  public boolean mayWrite() {
    return method == Method.PUT || method == Method.DELETE;
  }
}
