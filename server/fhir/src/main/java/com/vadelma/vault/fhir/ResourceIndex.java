package com.vadelma.vault.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.crypto.IndexKeys;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the index keys of a resource. They are stored, so a change to them needs a migration.
 *
 * <pre>
 * vadelma:r:[hospital/]:ID      a Patient's own id; a patient of the compartment; patient, subject
 * vadelma:i:[hospital/]:VALUE   an identifier, of any system
 * vadelma:h:[hospital/]:SHA256  the same, if the value is long or not ASCII
 * vadelma:R:[hospital/]         the overflow key, which replaces all keys r if they do not fit
 * vadelma:I:[hospital/]         the same for the keys i and h
 * </pre>
 *
 * A key and its overflow key select candidates, and a search checks types and systems in the
 * fetched resource.
 */
public final class ResourceIndex {
  static final String IDENTIFIER = "identifier";
  static final Set<String> REFERENCE_PARAMETERS = Set.of("patient", "subject");

  private static final String REFERENCE_OVERFLOW = IndexKeys.DERIVED_PREFIX + "R:";
  private static final String IDENTIFIER_OVERFLOW = IndexKeys.DERIVED_PREFIX + "I:";
  private static final int MAX_PLAIN_IDENTIFIER_LENGTH = 64;
  private static final Map<String, ElementReader> READERS = new ConcurrentHashMap<>();

  private ResourceIndex() {}

  /**
   * Returns the keys, or null unless {@code body} is a JSON resource of the type of {@code id}.
   *
   * @throws IllegalArgumentException if even the overflow keys, at most two, exceed {@code
   *     maxKeyCount}
   */
  public static @Nullable List<String> deriveKeys(ResourceId id, byte[] body, int maxKeyCount) {
    var references = new LinkedHashSet<String>();
    var identifiers = new LinkedHashSet<String>();
    if (id.type().equals(Reference.PATIENT)) {
      references.add(formatReferenceKey(id.idPrefix(), id.id()));
    }
    boolean isResource =
        getReader(id.type())
            .readValues(
                body,
                (element, value) -> {
                  Set<String> keys =
                      element.parameter().equals(IDENTIFIER) ? identifiers : references;
                  String key =
                      keys.size() > maxKeyCount ? null : findKey(id.idPrefix(), element, value);
                  if (key != null) {
                    keys.add(key);
                  }
                });
    return isResource ? limitKeys(id.idPrefix(), references, identifiers, maxKeyCount) : null;
  }

  /** Keeps the references if it can, since every chart fetches the resources that lose theirs. */
  private static List<String> limitKeys(
      String idPrefix, Set<String> references, Set<String> identifiers, int maxKeyCount) {
    for (Set<String> referenceKeys : List.of(references, Set.of(REFERENCE_OVERFLOW + idPrefix))) {
      for (Set<String> identifierKeys :
          List.of(identifiers, Set.of(IDENTIFIER_OVERFLOW + idPrefix))) {
        if (referenceKeys.size() + identifierKeys.size() <= maxKeyCount) {
          return Stream.concat(referenceKeys.stream(), identifierKeys.stream()).toList();
        }
      }
    }
    throw new IllegalArgumentException("the keys exceed maxKeyCount, which is " + maxKeyCount);
  }

  static ElementReader getReader(String resourceType) {
    return READERS.computeIfAbsent(
        resourceType,
        type ->
            new ElementReader(
                type,
                SearchParameters.listElements(type).stream()
                    .filter(ResourceIndex::isIndexed)
                    .toList()));
  }

  private static boolean isIndexed(SearchElement element) {
    return element.isInCompartment()
        || element.parameter().equals(IDENTIFIER)
        || REFERENCE_PARAMETERS.contains(element.parameter());
  }

  private static @Nullable String findKey(
      String idPrefix, SearchElement element, ElementReader.Value value) {
    if (element.parameter().equals(IDENTIFIER)) {
      return value.value == null ? null : formatIdentifierKey(idPrefix, value.value);
    }
    Reference reference = Reference.parseText(value.reference);
    if (reference == null) {
      return null;
    }
    boolean isSearchable =
        REFERENCE_PARAMETERS.contains(element.parameter())
            && element.qualifiers().stream().allMatch(reference::mayHaveType);
    return isSearchable || reference.mayHaveType(Reference.PATIENT)
        ? formatReferenceKey(idPrefix, reference.id())
        : null;
  }

  /** Returns keys of which each resource that references a resource with {@code id} has one. */
  public static List<String> listReferenceKeys(String idPrefix, String id) {
    return List.of(formatReferenceKey(idPrefix, id), REFERENCE_OVERFLOW + idPrefix);
  }

  static List<String> listIdentifierKeys(String idPrefix, String value) {
    return List.of(formatIdentifierKey(idPrefix, value), IDENTIFIER_OVERFLOW + idPrefix);
  }

  public static String formatReferenceKey(String idPrefix, String id) {
    return IndexKeys.DERIVED_PREFIX + "r:" + idPrefix + ":" + id;
  }

  private static String formatIdentifierKey(String idPrefix, String value) {
    if (value.length() <= MAX_PLAIN_IDENTIFIER_LENGTH
        && value.chars().allMatch(character -> character <= '~')) {
      return IndexKeys.DERIVED_PREFIX + "i:" + idPrefix + ":" + value;
    }
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(value.getBytes(UTF_8));
      return IndexKeys.DERIVED_PREFIX + "h:" + idPrefix + ":" + HexFormat.of().formatHex(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
