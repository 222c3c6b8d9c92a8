package com.vadelma.vault.fhir;

import java.util.List;

/**
 * An element of a resource that a search parameter selects.
 *
 * @param isInCompartment whether a patient that the element references has the resource in its
 *     compartment
 * @param path JSON keys, separated by periods
 * @param qualifiers the only type that a reference may have, or the systems of a {@code code}
 */
record SearchElement(
    String resourceType,
    String parameter,
    boolean isInCompartment,
    String path,
    DataType dataType,
    List<String> qualifiers) {

  enum DataType {
    PRIMITIVE("token"),
    CODING("token"),
    IDENTIFIER("token"),
    DATE("date"),
    PERIOD("date"),
    TIMING("date"),
    REFERENCE("reference");

    final String parameterType;

    DataType(String parameterType) {
      this.parameterType = parameterType;
    }
  }

  static SearchElement parseRow(String row) {
    String[] columns = row.split("\t", -1);
    return new SearchElement(
        columns[0],
        columns[1],
        Boolean.parseBoolean(columns[2]),
        columns[3],
        DataType.valueOf(columns[4]),
        columns[5].isEmpty() ? List.of() : List.of(columns[5].split(" ", -1)));
  }

  String formatRow() {
    return String.join(
        "\t",
        resourceType,
        parameter,
        Boolean.toString(isInCompartment),
        path,
        dataType.name(),
        String.join(" ", qualifiers));
  }
}
