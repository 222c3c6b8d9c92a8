package com.vadelma.vault.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.regex.Pattern;

/** The resource types and logical ids of FHIR R4, which are those that {@code /fhir} stores. */
public final class FhirNames {
  /** The concrete resource types, sorted. */
  public static final List<String> RESOURCE_TYPES = readResourceTypes();

  /** Completes the sentence "An id is ..." in messages. */
  public static final String ID_RULE =
      "1 to 64 ASCII letters, digits, hyphens and periods, and neither '.' nor '..'";

  /** The name in a hospital's base URL, which starts the ids of its records. */
  public static final String TENANT_REGEX = "[a-z0-9][a-z0-9-]{0,62}";

  private static final Set<String> RESOURCE_TYPE_SET = Set.copyOf(RESOURCE_TYPES);

  /** FHIR allows "." and "..", but clients remove such segments from a URL (RFC 3986, 5.2.4). */
  private static final Pattern ID = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9.-]{1,64}");

  private FhirNames() {}

  /** Returns whether {@code name}, compared with its case, is a resource type. */
  public static boolean isResourceType(String name) {
    return RESOURCE_TYPE_SET.contains(name);
  }

  /** Returns whether {@code id} satisfies {@link #ID_RULE}. */
  public static boolean isValidId(String id) {
    return ID.matcher(id).matches();
  }

  private static List<String> readResourceTypes() {
    try (var scanner =
        new Scanner(FhirNames.class.getResourceAsStream("fhir-r4-types.txt"), UTF_8)) {
      return scanner.tokens().toList();
    }
  }
}
