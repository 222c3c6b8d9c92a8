package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.RecordTag;
import java.util.Map;

/**
 * A child's reply to a {@link SplitRequest}.
 *
 * @param session the new session, in the reply that opens it
 * @param recordCount the child's records, in the same reply
 * @param versions the listed records
 */
public record SplitReply(
    Status status, long session, long recordCount, Map<RecordTag, Long> versions) {
  /** Sent by ordinal: append only. */
  public enum Status {
    /** The request's effect is committed. */
    DONE,
    /** The request failed, with or without an effect. It may be repeated. */
    FAILED,
    /** The session has ended, so the parent no longer knows what the child holds. */
    SESSION_ENDED,
    /** The child serves its class, and its activation is backed up. */
    ACTIVE
  }

  public static SplitReply of(Status status) {
    return new SplitReply(status, 0, 0, Map.of());
  }
}
