package com.vadelma.vault.fhir;

import com.vadelma.vault.common.FhirNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The conditions of a search for one resource type, which must all hold. */
public final class ResourceSearch {
  /** Bounds the comparisons for each value of a resource. */
  static final int MAX_VALUE_COUNT = 256;

  private static final Pattern QUOTABLE_NAME = Pattern.compile("[A-Za-z_][A-Za-z_:.-]{0,63}");

  private record Condition(String parameter, List<Criterion> alternatives) {}

  private final String idPrefix;
  private final String type;
  private final Set<String> baseUrls;
  private final List<Condition> conditions = new ArrayList<>();
  private final ElementReader reader;
  private @Nullable List<String> ids;
  private List<String> indexKeys = List.of();
  private int valueCount;

  /**
   * Parses the decoded {@code parameters} of a search at one of {@code baseUrls}. The messages of
   * both exceptions are for the client, and quote no value.
   *
   * @throws IllegalArgumentException if a value is invalid
   * @throws UnsupportedOperationException if a parameter is not supported, or none is indexed
   */
  public ResourceSearch(
      String idPrefix,
      String type,
      Set<String> baseUrls,
      List<Map.Entry<String, String>> parameters) {
    this.idPrefix = idPrefix;
    this.type = type;
    this.baseUrls = baseUrls;
    for (Map.Entry<String, String> parameter : parameters) {
      try {
        addCondition(parameter.getKey(), Criterion.splitText(parameter.getValue(), ','));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            describeParameter(parameter.getKey()) + " " + e.getMessage() + ". Correct it.", e);
      }
    }
    if (ids == null && indexKeys.isEmpty()) {
      throw new UnsupportedOperationException(
          "A search needs _id, or exactly one value of patient, subject or identifier, since only"
              + " those are indexed. Add one.");
    }
    reader =
        new ElementReader(
            type,
            SearchParameters.listElements(type).stream()
                .filter(
                    element ->
                        conditions.stream()
                            .anyMatch(each -> each.parameter().equals(element.parameter())))
                .toList());
  }

  /**
   * Returns the system and the value in {@code token}, or null unless it has exactly one of each.
   */
  public static @Nullable List<String> parseIdentifier(String token) {
    List<String> parts = Criterion.splitToken(token);
    return Criterion.splitText(token, ',').size() == 1 && parts.size() == 2 && !parts.contains("")
        ? parts
        : null;
  }

  private static String describeParameter(String name) {
    return QUOTABLE_NAME.matcher(name).matches() ? "Search parameter " + name : "A parameter";
  }

  private void addCondition(String name, List<String> values) {
    valueCount += values.size();
    if (valueCount > MAX_VALUE_COUNT) {
      throw new IllegalArgumentException("takes the search over " + MAX_VALUE_COUNT + " values");
    }
    if (name.equals("_id")) {
      addIds(values);
      return;
    }
    String[] parts = name.split(":", 2);
    String parameter = parts[0];
    String modifier = parts.length == 2 ? parts[1] : null;
    String parameterType = SearchParameters.getParameterTypes(type).get(parameter);
    if (parameterType == null
        || parameter.equals("_id")
        || (modifier != null
            && !(parameterType.equals("reference") && FhirNames.isResourceType(modifier)))) {
      throw new UnsupportedOperationException(
          "%s is not supported for %s. Remove it; /fhir/metadata lists the parameters."
              .formatted(describeParameter(name), type));
    }
    String targetType =
        modifier == null && parameter.equals("patient") ? Reference.PATIENT : modifier;
    List<Criterion> alternatives =
        values.stream()
            .map(
                value ->
                    switch (parameterType) {
                      case "token" -> Criterion.parseToken(value);
                      case "date" -> Criterion.parseDate(value);
                      default -> Criterion.parseReference(value, targetType, baseUrls);
                    })
            .toList();
    conditions.add(new Condition(parameter, alternatives));
    String text = alternatives.size() == 1 ? alternatives.getFirst().indexedText() : null;
    // Prefers a patient, since an identifier such as "1" can be in many systems.
    if (text != null && ResourceIndex.REFERENCE_PARAMETERS.contains(parameter)) {
      indexKeys = ResourceIndex.listReferenceKeys(idPrefix, text);
    } else if (text != null && indexKeys.isEmpty() && parameter.equals(ResourceIndex.IDENTIFIER)) {
      indexKeys = ResourceIndex.listIdentifierKeys(idPrefix, text);
    }
  }

  private void addIds(List<String> values) {
    if (!values.stream().allMatch(FhirNames::isValidId)) {
      throw new IllegalArgumentException("must list ids, each of which is " + FhirNames.ID_RULE);
    }
    ids = (ids == null ? values : ids).stream().filter(values::contains).distinct().toList();
  }

  /** Returns the ids of the candidates, or null if {@link #getIndexKeys} select them. */
  public @Nullable List<String> getIds() {
    return ids;
  }

  public List<String> getIndexKeys() {
    return indexKeys;
  }

  /** Returns whether a candidate is in the result. */
  public boolean matchesResource(ResourceId id, byte[] body) {
    if (!id.type().equals(type) || !id.idPrefix().equals(idPrefix)) {
      return false;
    }
    var satisfied = new BitSet();
    boolean isResource =
        reader.readValues(
            body,
            (element, value) -> {
              for (int index = 0; index < conditions.size(); index++) {
                Condition condition = conditions.get(index);
                if (!satisfied.get(index)
                    && condition.parameter().equals(element.parameter())
                    && condition.alternatives().stream()
                        .anyMatch(criterion -> criterion.predicate().test(element, value))) {
                  satisfied.set(index);
                }
              }
            });
    return isResource && satisfied.cardinality() == conditions.size();
  }
}
