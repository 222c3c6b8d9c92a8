package com.vadelma.vault.cli.transfer;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Evaluates FHIR's search parameter {@code identifier} on one resource. */
final class Identifiers {
  static final String QUERY_PREFIX = "identifier=";

  private Identifiers() {}

  /** Returns those of {@link #listQueries} that have the form {@code identifier=SYSTEM|VALUE}. */
  static Set<String> listSystemQueries(byte[] body) {
    return listQueries(body).stream()
        .filter(query -> query.contains("|"))
        .collect(Collectors.toSet());
  }

  /** Returns the queries that find the resource {@code body}; none if it is not a JSON object. */
  static Set<String> listQueries(byte[] body) {
    var queries = new HashSet<String>();
    try {
      JsonSlice identifiers = JsonSlice.ofBytes(body).readFields().getValue("identifier");
      for (JsonSlice element :
          identifiers.isArray() ? identifiers.readElements() : List.of(identifiers)) {
        JsonSlice.Fields identifier = element.readFields();
        String value = identifier.readText("value");
        if (!value.isEmpty()) {
          // Without a system, a value that has a bar would read as a system and a value.
          if (!value.contains("|")) {
            queries.add(QUERY_PREFIX + value);
          }
          queries.add(QUERY_PREFIX + identifier.readText("system") + "|" + value);
        }
      }
      return queries;
    } catch (BadLineException _) {
      return Set.of();
    }
  }
}
