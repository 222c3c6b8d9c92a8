package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.directory.RecordTag;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log.
 *
 * <pre>
 * time (8) | action (1) | status (2) | version (8) | tag (12) | caller length (1) | caller
 * </pre>
 *
 * @param caller the name of the credential; empty if the request had no valid one
 * @param tag the keyed hash of the record id; null if the request named no valid id
 * @param version the record version that was returned or created; otherwise 0
 * @param status the HTTP status of the response
 */
public record AuditEvent(
    long timeMillis,
    Action action,
    String caller,
    @Nullable RecordTag tag,
    long version,
    int status) {
  static final int MAX_BYTES = 32 + 255;
  private static final RecordTag NO_TAG = new RecordTag(0, 0);
  private static final Action[] ACTIONS = Action.values();

  /** Stored by ordinal: append only. */
  public enum Action {
    /** The gateway opened the log. */
    START,
    /** The gateway closed the log, and every earlier event is on disk. */
    STOP,
    /** As many events as the version field says did not fit in memory while the disk failed. */
    LOST,
    FETCH,
    HEAD,
    STORE,
    DELETE,
    EXPORT,
    /** Any other request that was denied, or that read administrative state. */
    INSPECT,
    ISSUE_CREDENTIAL,
    REVOKE_CREDENTIAL,
    ROTATE_KEYS,
    RETIRE_KEYS,
    CHANGE_MEMBERSHIP,
    REVOKE_CERTIFICATES,
    /** As many requests without a valid token as the version field says got no event each. */
    UNAUTHENTICATED
  }

  static AuditEvent createMarker(Action action, long count) {
    return new AuditEvent(System.currentTimeMillis(), action, "", null, count, 0);
  }

  void writeTo(ByteBuffer output) {
    RecordTag storedTag = tag == null ? NO_TAG : tag;
    byte[] callerBytes = caller.getBytes(StandardCharsets.UTF_8);
    output.putLong(timeMillis).put((byte) action.ordinal()).putShort((short) status);
    output.putLong(version).putLong(storedTag.high()).putInt(storedTag.low());
    output.put((byte) callerBytes.length).put(callerBytes);
  }

  static AuditEvent readFrom(ByteBuffer input) {
    long timeMillis = input.getLong();
    Action action = ACTIONS[input.get()];
    int status = input.getShort();
    long version = input.getLong();
    var tag = new RecordTag(input.getLong(), input.getInt());
    byte[] caller = new byte[Byte.toUnsignedInt(input.get())];
    input.get(caller);
    return new AuditEvent(
        timeMillis,
        action,
        new String(caller, StandardCharsets.UTF_8),
        tag.equals(NO_TAG) ? null : tag,
        version,
        status);
  }
}
