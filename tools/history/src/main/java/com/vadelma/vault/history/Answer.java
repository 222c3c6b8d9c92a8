package com.vadelma.vault.history;

import org.jspecify.annotations.Nullable;

/**
 * What a client received.
 *
 * @param content the digest of a fetched body
 * @param detail the cause of a refusal or failure; the checker ignores it
 */
public record Answer(
    Status status, @Nullable String etag, @Nullable String content, @Nullable String detail) {

  /** The meaning of a response. */
  public enum Status {
    FOUND,
    NOT_MODIFIED,
    NOT_FOUND,
    CREATED,
    REPLACED,
    DELETED,
    PRECONDITION_FAILED,
    /** The request had no effect and never will. */
    REFUSED,
    /** No response, or 504. A write may take effect at any later time. */
    UNKNOWN,
    /** A response that the API does not allow for this request. */
    UNEXPECTED;

    /** Returns whether the status says something about the record's state. */
    public boolean isDefinite() {
      return this != REFUSED && this != UNKNOWN && this != UNEXPECTED;
    }
  }

  public static Answer of(Status status) {
    return new Answer(status, null, null, null);
  }

  public static Answer createFailure(Status status, String detail) {
    return new Answer(status, null, null, detail);
  }
}
