package com.vadelma.vault.common;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;

/** What the {@code meta} of a FHIR resource says about its content, in order of precedence. */
public enum FhirResourceState {
  /** Nothing marks the resource as incomplete or deleted. */
  COMPLETE,

  /**
   * The resource lacks elements, as after a search with {@code _summary} or {@code _elements}. The
   * code SUBSETTED counts in {@code meta.tag} and {@code meta.security} with any system, because
   * the system's URL differs between FHIR releases and between servers.
   */
  SUBSETTED,

  /**
   * The resource stands for its own deletion. FHIR has no such form; these are the markers of the
   * Microsoft FHIR server and Fhirbase (extensions), Medplum ({@code meta.deleted}) and FHIR Data
   * Pipes (a tag).
   */
  DELETED;

  private static final String DELETED_STATE_URL =
      "http://azurehealthcareapis.com/data-extensions/deleted-state";
  private static final String ACTION_TYPE_SYSTEM_SUFFIX = "action-type";

  /**
   * Reads the value of {@code meta} in constant memory. {@code parser} must be at the value's first
   * token, and is left at its last one. A value of any shape is accepted.
   */
  public static FhirResourceState readMeta(JsonParser parser) throws IOException {
    FhirResourceState state = COMPLETE;
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return state;
    }
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String key = parser.currentName();
      JsonToken token = parser.nextToken();
      if (key.equals("tag") || key.equals("security") || key.equals("extension")) {
        state = state.combineWith(readElements(parser));
      } else if (key.equals("deleted") && token == JsonToken.VALUE_TRUE) {
        state = DELETED;
      } else {
        parser.skipChildren();
      }
    }
    return state;
  }

  /** Reads a list of codings or extensions, or a single one, which converters from XML write. */
  private static FhirResourceState readElements(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      return readElement(parser);
    }
    FhirResourceState state = COMPLETE;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      state = state.combineWith(readElement(parser));
    }
    return state;
  }

  private static FhirResourceState readElement(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return COMPLETE;
    }
    String system = "";
    String code = "";
    String url = "";
    String value = "";
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String key = parser.currentName();
      parser.nextToken();
      switch (key) {
        case "system" -> system = parser.getValueAsString("");
        case "code" -> code = parser.getValueAsString("");
        case "url" -> url = parser.getValueAsString("");
        case "valueString", "valueCode" -> value = parser.getValueAsString("");
        default -> {}
      }
      parser.skipChildren();
    }
    if ((url.equals(DELETED_STATE_URL) && value.equals("soft-deleted"))
        || (url.equals("fhir-request-method") && value.equals("DELETE"))
        || (system.endsWith(ACTION_TYPE_SYSTEM_SUFFIX) && code.equals("remove"))) {
      return DELETED;
    }
    return code.equalsIgnoreCase("SUBSETTED") ? SUBSETTED : COMPLETE;
  }

  private FhirResourceState combineWith(FhirResourceState other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
