package com.vadelma.vault.fhir;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The instants that a date covers at its precision. {@code end} is exclusive. */
record DateRange(Instant start, Instant end) {
  private static final int NANOSECOND_DIGITS = 9;
  private static final Pattern DATE =
      Pattern.compile(
          "(\\d{4})(?:-(\\d\\d)(?:-(\\d\\d)(?:T(\\d\\d):(\\d\\d)(?::([0-5]\\d|60)(?:\\.(\\d{1,9})\\d*)?)?"
              + "(Z|[+-]\\d\\d:\\d\\d)?)?)?)?");

  /** Returns null unless {@code text} is a date or time. Without a zone it is in UTC. */
  static @Nullable DateRange parseDate(@Nullable String text) {
    Matcher date = DATE.matcher(text == null ? "" : text);
    if (!date.matches()) {
      return null;
    }
    try {
      OffsetDateTime start =
          OffsetDateTime.of(
                  parseGroup(date, 1, 0),
                  parseGroup(date, 2, 1),
                  parseGroup(date, 3, 1),
                  parseGroup(date, 4, 0),
                  parseGroup(date, 5, 0),
                  0,
                  0,
                  date.group(8) == null ? ZoneOffset.UTC : ZoneOffset.of(date.group(8)))
              .plusSeconds(parseGroup(date, 6, 0));
      if (date.group(7) == null) {
        return new DateRange(start.toInstant(), computeEnd(start, date).toInstant());
      }
      long unitNanos = Math.powExact(10L, NANOSECOND_DIGITS - date.group(7).length());
      Instant exactStart = start.toInstant().plusNanos(parseGroup(date, 7, 0) * unitNanos);
      return new DateRange(exactStart, exactStart.plusNanos(unitNanos));
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static int parseGroup(Matcher date, int group, int defaultValue) {
    return date.group(group) == null ? defaultValue : Integer.parseInt(date.group(group));
  }

  private static OffsetDateTime computeEnd(OffsetDateTime start, Matcher date) {
    if (date.group(4) != null) {
      return date.group(6) == null ? start.plusMinutes(1) : start.plusSeconds(1);
    }
    if (date.group(3) != null) {
      return start.plusDays(1);
    }
    return date.group(2) == null ? start.plusYears(1) : start.plusMonths(1);
  }

  /** A missing bound is unlimited. Returns null if both are missing. */
  static @Nullable DateRange parsePeriod(@Nullable String startText, @Nullable String endText) {
    DateRange first = parseDate(startText);
    DateRange last = parseDate(endText);
    return first == null && last == null
        ? null
        : new DateRange(
            first == null ? Instant.MIN : first.start, last == null ? Instant.MAX : last.end);
  }

  DateRange extendTo(DateRange other) {
    return new DateRange(
        start.isBefore(other.start) ? start : other.start,
        end.isAfter(other.end) ? end : other.end);
  }

  boolean containsRange(DateRange other) {
    return !other.start.isBefore(start) && !other.end.isAfter(end);
  }
}
