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
import org.jspecify.annotations.Nullable;

/**
 * Derives the index keys of a resource. They are stored, so a change to them needs a migration.
 *
 * <pre>
 * vadelma:r:[hospital/]:ID      a Patient's own id; a patient of the compartment; patient, subject
 * vadelma:i:[hospital/]:VALUE   an identifier, of any system
 * vadelma:h:[hospital/]:SHA256  the same, if the value is long or not ASCII
 * </pre>
 *
 * A key selects candidates, and a search checks types and systems in the fetched resource.
 */
public final class ResourceIndex {
  static final String IDENTIFIER = "identifier";
  static final Set<String> REFERENCE_PARAMETERS = Set.of("patient", "subject");

  private static final int MAX_PLAIN_IDENTIFIER_LENGTH = 64;
  private static final Map<String, ElementReader> READERS = new ConcurrentHashMap<>();

  private ResourceIndex() {}

  /**
   * Returns the keys, or null unless {@code body} is a JSON resource of the type of {@code id}.
   *
   * @throws IllegalArgumentException if there are more than {@code maxKeyCount}
   */
  public static @Nullable List<String> deriveKeys(ResourceId id, byte[] body, int maxKeyCount) {
    var keys = new LinkedHashSet<String>();
    if (id.type().equals(Reference.PATIENT)) {
      keys.add(formatReferenceKey(id.idPrefix(), id.id()));
    }
    boolean isResource =
        getReader(id.type())
            .readValues(
                body,
                (element, value) -> {
                  String key =
                      keys.size() > maxKeyCount ? null : findKey(id.idPrefix(), element, value);
                  if (key != null) {
                    keys.add(key);
                  }
                });
    if (isResource && keys.size() > maxKeyCount) {
      throw new IllegalArgumentException(
          "a resource of type %s needs more than %d index keys, one for each identifier, patient and subject"
              .formatted(id.type(), maxKeyCount));
    }
    return isResource ? List.copyOf(keys) : null;
  }

  private static ElementReader getReader(String resourceType) {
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

  /** Returns the key of the resources that reference a resource with {@code id}. */
  public static String formatReferenceKey(String idPrefix, String id) {
    return IndexKeys.DERIVED_PREFIX + "r:" + idPrefix + ":" + id;
  }

  static String formatIdentifierKey(String idPrefix, String value) {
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

  /** Returns whether the resource is {@code patient}, or in its compartment. */
  public static boolean isInCompartment(
      ResourceId patient, String baseUrl, ResourceId id, byte[] body) {
    if (id.equals(patient) || !id.idPrefix().equals(patient.idPrefix())) {
      return id.equals(patient);
    }
    var target = new Reference("", Reference.PATIENT, patient.id());
    boolean[] isMember = {false};
    return getReader(id.type())
            .readValues(
                body,
                (element, value) -> {
                  Reference reference = Reference.parseText(value.reference);
                  isMember[0] |=
                      element.isInCompartment()
                          && reference != null
                          && reference.matchesReference(target, baseUrl);
                })
        && isMember[0];
  }
}
