package com.vadelma.vault.gateway.http;

import com.vadelma.vault.directory.Precondition;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between record versions and ETags, which are 16 hexadecimal digits in quotes. */
public final class EntityTags {
  private static final Pattern LIST_ELEMENT =
      Pattern.compile("[ \\t,]*+(W/)?\"(?:([0-9a-f]{16})|[^\"]*+)\"[ \\t]*+(?:,[ \\t,]*+|$)");

  private EntityTags() {}

  public static String formatTag(long version) {
    return '"' + HexFormat.of().toHexDigits(version) + '"';
  }

  /** If-Match compares strongly and If-None-Match weakly (RFC 9110, section 13.1). */
  static Precondition parsePrecondition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
    if (ifMatch == null && ifNoneMatch == null) {
      return Precondition.NONE;
    }
    return new Precondition(
        ifMatch == null ? null : parseList("If-Match", ifMatch, false),
        ifNoneMatch == null ? null : parseList("If-None-Match", ifNoneMatch, true));
  }

  /** Leaves out well-formed tags that no gateway issues, since they match no version. */
  private static long[] parseList(String header, String value, boolean weakTagsMatch) {
    if (value.strip().equals("*")) {
      return new long[] {Precondition.ANY_VERSION};
    }
    long[] versions = new long[Precondition.MAX_VERSIONS];
    int count = 0;
    Matcher element = LIST_ELEMENT.matcher(value);
    do {
      if (count == versions.length || !element.lookingAt()) {
        throw new ProblemException(
            Problem.INVALID_HEADER,
            "%s must be * or up to %d ETags. Send each ETag as received, with its quotes."
                .formatted(header, versions.length));
      }
      if (element.group(2) != null && (weakTagsMatch || element.group(1) == null)) {
        versions[count] = HexFormat.fromHexDigitsToLong(element.group(2));
        count += versions[count] == Precondition.ANY_VERSION ? 0 : 1;
      }
      element.region(element.end(), value.length());
    } while (element.regionStart() < value.length());
    return Arrays.copyOf(versions, count);
  }
}
