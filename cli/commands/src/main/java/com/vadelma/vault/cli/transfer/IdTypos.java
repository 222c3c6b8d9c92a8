package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.FhirNames;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes the ids that result from copying an id out of a spreadsheet, a log or a URL. Each is
 * valid, but if it has no record, its deletion has probably missed the intended one.
 */
public final class IdTypos {
  private static final Pattern PADDING = Pattern.compile("^[\\s\\p{Z}]|[\\s\\p{Z}]$|\\p{Cf}");
  private static final Pattern PUNCTUATION = Pattern.compile("^[\"'\\p{Pi}/]|[\"'\\p{Pf}/,;]$");
  private static final Pattern URL = Pattern.compile("://|^urn:uuid:|/_history/|%2[Ff]");

  /** An optional hospital name, and then a type and an id. */
  private static final Pattern REFERENCE =
      Pattern.compile(
          "(?s)(?:[a-z0-9-]+/(?=[A-Za-z]+[/?\\\\]))?(?<type>[A-Za-z]+)(?<id>[/?\\\\].*)");

  private static final Pattern SEPARATOR = Pattern.compile("[\\s\\p{Z},;?#\\\\]");
  private static final Set<String> LOWERCASE_TYPES =
      FhirNames.RESOURCE_TYPES.stream()
          .map(type -> type.toLowerCase(Locale.ROOT))
          .collect(Collectors.toSet());

  private IdTypos() {}

  /** Returns the probable mistake in {@code id}, as a clause that does not quote it. */
  public static Optional<String> findTypo(String id) {
    if (PADDING.matcher(id).find()) {
      return Optional.of("it starts or ends with white space, or has an invisible character");
    }
    if (PUNCTUATION.matcher(id).find()) {
      return Optional.of("it starts or ends with a quotation mark or a separator");
    }
    if (URL.matcher(id).find()) {
      return Optional.of("it has the form of a URL, not of an id such as Patient/1");
    }
    Matcher reference = REFERENCE.matcher(id);
    if (!reference.matches()) {
      return Optional.empty();
    }
    String type = reference.group("type");
    if (FhirNames.isResourceType(type)) {
      return SEPARATOR.matcher(reference.group("id")).find()
          ? Optional.of("white space, a separator or a search follows its resource type")
          : Optional.empty();
    }
    String lowercaseType = type.toLowerCase(Locale.ROOT);
    return LOWERCASE_TYPES.contains(lowercaseType)
            || LOWERCASE_TYPES.contains(lowercaseType.replaceFirst("s$", ""))
        ? Optional.of("its resource type is in the plural or in the wrong case")
        : Optional.empty();
  }
}
