package com.vadelma.vault.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.http.EntityTags;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.WriteEffect;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An {@link AuditEvent} as users see it. Events that releases before 0.3.0 wrote have no {@code
 * id}, {@code credentialId}, {@code address} or {@code endUser}.
 *
 * @param idHash the record's tag in hexadecimal
 * @param count the number of requests for which a {@code lost} or {@code unauthenticated} entry
 *     stands
 * @param position sorts a record's writes in the order of their effects; null if that is unknown
 * @param previousEtag the version that a write with a {@code position} replaced or deleted
 * @param repeated true if the write only got the result of an earlier one with its idempotency key
 */
public record AuditEntry(
    String time,
    String gateway,
    String caller,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String credentialId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String address,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String endUser,
    String action,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String id,
    @Nullable String idHash,
    @Nullable String etag,
    int status,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long count,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String position,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String previousEtag,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean repeated) {
  public static final Comparator<AuditEntry> TIME_ORDER =
      Comparator.comparing(entry -> Instant.parse(entry.time()));

  static AuditEntry fromEvent(String gateway, AuditEvent event, RecordLocator locator) {
    String idHash = omitEmpty(computeIdHash(event, locator));
    WriteEffect effect = event.effect();
    return new AuditEntry(
        Instant.ofEpochMilli(event.timeMillis()).toString(),
        gateway,
        event.actor().caller(),
        omitEmpty(event.actor().credentialId()),
        omitEmpty(event.actor().address()),
        omitEmpty(event.actor().endUser()),
        event.action().name().toLowerCase(Locale.ROOT),
        omitEmpty(event.id()),
        idHash,
        idHash == null || event.version() == 0 ? null : EntityTags.formatTag(event.version()),
        event.status(),
        // An event without a record keeps its count in the version field.
        idHash == null && event.version() != 0 ? Long.valueOf(event.version()) : null,
        (effect == null || effect.repeated()) ? null : effect.formatPosition(),
        (effect == null || effect.previousVersion() == 0)
            ? null
            : EntityTags.formatTag(effect.previousVersion()),
        (effect != null && effect.repeated()) ? Boolean.TRUE : null);
  }

  public static String formatIdHash(RecordTag tag) {
    return HexFormat.of().toHexDigits(tag.high()) + HexFormat.of().toHexDigits(tag.low());
  }

  /** Returns an empty string for an event without a record. */
  static String computeIdHash(AuditEvent event, RecordLocator locator) {
    RecordTag tag =
        event.id().isEmpty() ? event.tag() : locator.computeTag(event.id().getBytes(UTF_8));
    return tag == null ? "" : formatIdHash(tag);
  }

  private static @Nullable String omitEmpty(String text) {
    return text.isEmpty() ? null : text;
  }

  @Override
  public String toString() {
    return "AuditEntry[%s, status %d]".formatted(action, status);
  }
}
