package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.WriteEffect;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log.
 *
 * <pre>
 * event:            time (8) | action (1) | status (2) | version (8) | rest
 * rest in format 3: as in format 2 | effect present (1) | {@link WriteEffect}
 * rest in format 2: caller | credential id | address | end user | id, each as length (2) | UTF-8
 * rest in format 1: tag (12) | caller length (1) | caller
 * </pre>
 *
 * @param id the record id; empty if the request named no valid one, and in format 1
 * @param tag the keyed hash that stands for the id in format 1; otherwise null
 * @param version the record version that was returned or created; otherwise 0
 * @param status the HTTP status of the response
 * @param effect null unless this is a successful write in format 3 whose leader reported it
 */
public record AuditEvent(
    long timeMillis,
    Action action,
    Actor actor,
    String id,
    @Nullable RecordTag tag,
    long version,
    int status,
    @Nullable WriteEffect effect) {
  static final int MAX_BYTES = 1024;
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
    UNAUTHENTICATED,
    SEARCH_AUDIT,
    SET_ISSUER,
    REMOVE_ISSUER,
    ABANDON_SLOTS,
    /** A request for a page of a query, without its key. Each returned record has a FETCH. */
    QUERY
  }

  public AuditEvent(
      long timeMillis,
      Action action,
      Actor actor,
      String id,
      @Nullable RecordTag tag,
      long version,
      int status) {
    this(timeMillis, action, actor, id, tag, version, status, null);
  }

  public AuditEvent withEffect(@Nullable WriteEffect newEffect) {
    return new AuditEvent(timeMillis, action, actor, id, tag, version, status, newEffect);
  }

  /** Creates an event that happens now. */
  public static AuditEvent createEvent(
      Action action, Actor actor, String id, long version, int status) {
    return new AuditEvent(System.currentTimeMillis(), action, actor, id, null, version, status);
  }

  /** Creates an event of the log itself. */
  public static AuditEvent createMarker(Action action, long count) {
    return createEvent(action, Actor.NONE, "", count, 0);
  }

  /** Returns whether this is a store or delete that took effect, or may have. */
  boolean isWrite() {
    return (action == Action.STORE || action == Action.DELETE)
        && (status / 100 == 2 || status == 504);
  }

  void writeTo(ByteBuffer output) {
    output.putLong(timeMillis).put((byte) action.ordinal()).putShort((short) status);
    output.putLong(version);
    writeText(actor.caller(), output);
    writeText(actor.credentialId(), output);
    writeText(actor.address(), output);
    writeText(actor.endUser(), output);
    writeText(id, output);
    output.put((byte) (effect == null ? 0 : 1));
    if (effect != null) {
      output.put(effect.toBytes());
    }
  }

  static AuditEvent readFrom(ByteBuffer input, int formatVersion) {
    long timeMillis = input.getLong();
    Action action = ACTIONS[input.get()];
    int status = input.getShort();
    long version = input.getLong();
    if (formatVersion == AuditChain.PLAIN_FORMAT_VERSION) {
      var tag = new RecordTag(input.getLong(), input.getInt());
      var actor = new Actor(readText(input, Byte.toUnsignedInt(input.get())), "", "", "");
      return new AuditEvent(
          timeMillis, action, actor, "", tag.equals(NO_TAG) ? null : tag, version, status);
    }
    var actor = new Actor(readText(input), readText(input), readText(input), readText(input));
    String id = readText(input);
    boolean hasEffect = formatVersion == AuditChain.FORMAT_VERSION && input.get() != 0;
    return new AuditEvent(
        timeMillis,
        action,
        actor,
        id,
        null,
        version,
        status,
        hasEffect ? WriteEffect.readFrom(input) : null);
  }

  private static void writeText(String text, ByteBuffer output) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.putShort((short) bytes.length).put(bytes);
  }

  private static String readText(ByteBuffer input) {
    return readText(input, input.getShort());
  }

  private static String readText(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /** Omits the id and the actor. */
  @Override
  public String toString() {
    return "AuditEvent[%s, status %d]".formatted(action, status);
  }
}
