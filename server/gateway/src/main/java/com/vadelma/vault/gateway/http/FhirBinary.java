package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.shard.api.Operation;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the raw content that FHIR clients send for a {@code Binary} into that resource. */
final class FhirBinary {
  static final String TYPE = "Binary";

  /** The media types with which clients send a resource, including curl's default. */
  private static final Pattern RESOURCE_MEDIA_TYPE =
      Pattern.compile(
          "application/(?:fhir\\+\\w+|\\w+\\+fhir|json|x-www-form-urlencoded)\\s*(?:;.*)?",
          Pattern.CASE_INSENSITIVE);

  private FhirBinary() {}

  /** Returns whether a body of {@code contentType} is raw content, whatever it holds. */
  static boolean isContentType(@Nullable String contentType) {
    return contentType != null
        && !contentType.isEmpty()
        && !RESOURCE_MEDIA_TYPE.matcher(contentType).matches();
  }

  /** Throws {@link ProblemException} if the resource exceeds the size of a record. */
  static byte[] encodeResource(String id, String contentType, byte[] content) {
    var resource =
        Json.MAPPER
            .createObjectNode()
            .put("resourceType", TYPE)
            .put("id", id)
            .put("contentType", contentType);
    // FHIR forbids an empty string.
    byte[] json = Json.toBytes(content.length == 0 ? resource : resource.put("data", content));
    if (json.length > Operation.MAX_BODY_BYTES) {
      throw new ProblemException(
          Problem.BODY_TOO_LARGE,
          "The Binary exceeds 16 MiB with its content in Base64. Store it under /v1/records/.");
    }
    return json;
  }
}
