package com.vadelma.vault.fhir;

import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.fhir.ElementReader.Value;
import com.vadelma.vault.fhir.SearchElement.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One value of a search parameter. No exception quotes that value.
 *
 * @param indexedText the id or identifier that each match has, if there is one
 */
record Criterion(BiPredicate<SearchElement, Value> predicate, @Nullable String indexedText) {
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\,|$])");

  /** Splits {@code text} at each {@code separator} that no backslash escapes. */
  static List<String> splitText(String text, char separator) {
    var parts = new ArrayList<String>();
    int start = 0;
    boolean isEscaped = false;
    for (int index = 0; index < text.length(); index++) {
      if (!isEscaped && text.charAt(index) == separator) {
        parts.add(text.substring(start, index));
        start = index + 1;
      }
      isEscaped = !isEscaped && text.charAt(index) == '\\';
    }
    parts.add(text.substring(start));
    return parts;
  }

  static List<String> splitToken(String text) {
    return splitText(text, '|').stream()
        .map(part -> ESCAPE.matcher(part).replaceAll("$1"))
        .toList();
  }

  static Criterion parseToken(String text) {
    List<String> parts = splitToken(text);
    if (parts.size() > 2 || parts.stream().allMatch(String::isEmpty)) {
      throw new IllegalArgumentException("must be code, system|code, |code or system|");
    }
    String system = parts.size() == 2 ? parts.getFirst() : null;
    String code = parts.getLast();
    return new Criterion(
        (element, value) ->
            (code.isEmpty()
                    || code.equals(
                        element.dataType() == DataType.CODING ? value.code : value.value))
                && (system == null || hasSystem(element, value, system)),
        code.isEmpty() ? null : code);
  }

  private static boolean hasSystem(SearchElement element, Value value, String system) {
    return system.isEmpty()
        ? value.system == null
        : system.equals(value.system) || element.qualifiers().contains(system);
  }

  /** {@code type} is that of an id without one, or null for any. */
  static Criterion parseReference(String text, @Nullable String type, Set<String> baseUrls) {
    Reference target =
        FhirNames.isValidId(text) ? new Reference("", type, text) : Reference.parseText(text);
    if (target == null || !target.mayHaveType(type) || text.contains("/_history/")) {
      throw new IllegalArgumentException(
          "must be an id, Type/id or the URL of a resource, of the parameter's type and without a"
              + " version");
    }
    return new Criterion(
        (element, value) -> {
          Reference reference = Reference.parseText(value.reference);
          return reference != null
              && reference.matchesReference(target, baseUrls)
              && element.qualifiers().stream().allMatch(reference::mayHaveType);
        },
        target.id());
  }

  static Criterion parseDate(String text) {
    boolean hasPrefix = text.length() > 2 && Character.isLetter(text.charAt(0));
    DateRange range = DateRange.parseDate(hasPrefix ? text.substring(2) : text);
    if (range == null) {
      throw new IllegalArgumentException(
          "must be a date such as ge2020-01-31 or 2020-01-31T12:00:00Z, with any plus sign"
              + " percent-encoded");
    }
    Predicate<DateRange> isEqual = range::containsRange;
    Predicate<DateRange> isGreater = target -> target.end().isAfter(range.end());
    Predicate<DateRange> isLess = target -> target.start().isBefore(range.start());
    Predicate<DateRange> comparison =
        switch (hasPrefix ? text.substring(0, 2) : "eq") {
          case "eq" -> isEqual;
          case "ne" -> isEqual.negate();
          case "gt" -> isGreater;
          case "lt" -> isLess;
          case "ge" -> isGreater.or(isEqual);
          case "le" -> isLess.or(isEqual);
          case "sa" -> target -> !target.start().isBefore(range.end());
          case "eb" -> target -> !target.end().isAfter(range.start());
          default ->
              throw new IllegalArgumentException(
                  "supports only the prefixes eq, ne, gt, lt, ge, le, sa and eb");
        };
    return new Criterion(
        (_, value) -> {
          DateRange target = value.parseRange();
          return target != null && comparison.test(target);
        },
        null);
  }

  @Override
  public String toString() {
    return "Criterion[redacted]";
  }
}
