package com.vadelma.vault.gateway.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A question to the audit log. An entry matches if it satisfies every field that is not null.
 *
 * @param idHashes values of {@link AuditEntry#idHash}
 * @param from the earliest time, in RFC 3339
 * @param to the first time that is excluded
 * @param writesOnly selects the stores and deletes that took effect, or may have
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AuditQuery(
    @Nullable Set<String> ids,
    @Nullable Set<String> idHashes,
    @Nullable String caller,
    @Nullable String credentialId,
    @Nullable String endUser,
    @Nullable String from,
    @Nullable String to,
    boolean writesOnly) {
  static final AuditQuery ALL = new AuditQuery(null, null, null, null, null, null, null, false);

  /** Returns the query for all callers' writes to {@code ids} since {@code from}. */
  public static AuditQuery ofWrites(Set<String> ids, Instant from) {
    return new AuditQuery(ids, null, null, null, null, from.toString(), null, true);
  }

  /** Throws IllegalArgumentException unless {@code from} and {@code to} form a time range. */
  public void checkTimeRange() {
    if (parseFromMillis() >= parseToMillis()) {
      throw new IllegalArgumentException("'from' must be earlier than 'to'");
    }
  }

  public long parseFromMillis() {
    return from == null ? 0 : parseMillis("from", from);
  }

  long parseToMillis() {
    return to == null ? Long.MAX_VALUE : parseMillis("to", to);
  }

  private static long parseMillis(String name, String time) {
    try {
      return OffsetDateTime.parse(time).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'"
              + name
              + "' must be a time with an offset, such as 2027-01-07T10:15Z or"
              + " 2027-01-07T12:15:00+02:00",
          e);
    }
  }

  @Override
  public String toString() {
    return "AuditQuery[redacted]";
  }
}
