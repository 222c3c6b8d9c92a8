package com.vadelma.vault.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The supported search parameters of FHIR R4, from the table of {@link SearchTableGenerator}. */
public final class SearchParameters {
  static final String TABLE_NAME = "search-elements.tsv";

  private static final Map<String, List<SearchElement>> ELEMENTS_BY_TYPE = readTable();

  private SearchParameters() {}

  private static Map<String, List<SearchElement>> readTable() {
    var elementsByType = new HashMap<String, List<SearchElement>>();
    try (InputStream input =
        Objects.requireNonNull(
            SearchParameters.class.getResourceAsStream(TABLE_NAME), TABLE_NAME)) {
      for (String row : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        SearchElement element = SearchElement.parseRow(row);
        elementsByType.computeIfAbsent(element.resourceType(), _ -> new ArrayList<>()).add(element);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + TABLE_NAME, e);
    }
    return elementsByType;
  }

  static List<SearchElement> listElements(String resourceType) {
    return ELEMENTS_BY_TYPE.getOrDefault(resourceType, List.of());
  }

  /** Returns {@code token}, {@code date} or {@code reference} for each parameter, by name. */
  public static Map<String, String> getParameterTypes(String resourceType) {
    var types = new TreeMap<String, String>(Map.of("_id", "token"));
    for (SearchElement element : listElements(resourceType)) {
      types.put(element.parameter(), element.dataType().parameterType);
    }
    return types;
  }
}
