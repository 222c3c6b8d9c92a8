package com.vadelma.vault.gateway.http;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The body that a client asks for in the response to a FHIR create or update. */
enum FhirReturnPreference {
  REPRESENTATION,
  MINIMAL,
  OPERATION_OUTCOME;

  /** RFC 7240 separates preferences by commas, but FHIR clients also use semicolons. */
  private static final Pattern RETURN =
      Pattern.compile("(?i)(?:^|[,;])\\s*+return\\s*+=\\s*+\"?+([\\w-]++)");

  /** The first {@code return} counts, and one with an unknown value is ignored (RFC 7240). */
  static FhirReturnPreference parseHeader(String prefer) {
    Matcher preference = RETURN.matcher(prefer);
    return switch (preference.find() ? preference.group(1).toLowerCase(Locale.ROOT) : "") {
      case "minimal" -> MINIMAL;
      case "operationoutcome" -> OPERATION_OUTCOME;
      default -> REPRESENTATION;
    };
  }
}
