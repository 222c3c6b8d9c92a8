package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.MediaType;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between a {@code Binary} resource and the raw content that FHIR clients exchange. */
final class FhirBinary {
  static final String TYPE = "Binary";

  /** The media types with which clients send a resource, including curl's default. */
  private static final Pattern RESOURCE_MEDIA_TYPE =
      Pattern.compile(
          "application/(?:fhir\\+\\w+|\\w+\\+fhir|json|x-www-form-urlencoded)\\s*(?:;.*)?",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern QUALITY = Pattern.compile("(?i);\\s*+q=(\\d?\\.\\d{1,3}|\\d)");

  /** One reference that is safe as a header's value. A comma would join repeated headers. */
  private static final Pattern SECURITY_CONTEXT = Pattern.compile("[!-~&&[^,]]{1,1024}");

  /** The raw form of a stored {@code Binary}. */
  record Content(CharSequence contentType, byte[] data, @Nullable String securityContext) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Fields(
      @JsonProperty("contentType") @Nullable String contentType,
      @JsonProperty("securityContext") @Nullable Reference securityContext,
      byte @Nullable [] data) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Reference(@Nullable String reference) {}

  private FhirBinary() {}

  /** Returns whether a body of {@code contentType} is raw content, whatever it holds. */
  static boolean isContentType(@Nullable String contentType) {
    return contentType != null
        && !contentType.isEmpty()
        && !RESOURCE_MEDIA_TYPE.matcher(contentType).matches();
  }

  /**
   * Returns whether {@code accept} prefers raw content. In FHIR R4, any type other than a FHIR type
   * asks for the content, whichever type that has. The full wildcard alone gets the resource.
   */
  static boolean prefersContent(@Nullable String accept) {
    double contentQuality = 0;
    double resourceQuality = 0;
    double wildcardQuality = 0;
    for (String element : Objects.requireNonNullElse(accept, "").split(",", -1)) {
      String range = element.strip();
      Matcher parameter = QUALITY.matcher(range);
      double quality = parameter.find() ? Double.parseDouble(parameter.group(1)) : 1;
      if (range.startsWith("*")) {
        wildcardQuality = Math.max(wildcardQuality, quality);
      } else if (isContentType(range)) {
        contentQuality = Math.max(contentQuality, quality);
      } else if (!range.isEmpty()) {
        resourceQuality = Math.max(resourceQuality, quality);
      }
    }
    return contentQuality > resourceQuality && contentQuality >= wildcardQuality;
  }

  static boolean isValidSecurityContext(String reference) {
    return SECURITY_CONTEXT.matcher(reference).matches();
  }

  static byte[] encodeResource(
      String id, String contentType, @Nullable String securityContext, byte[] content) {
    ObjectNode resource =
        Json.MAPPER
            .createObjectNode()
            .put("resourceType", TYPE)
            .put("id", id)
            .put("contentType", contentType);
    if (securityContext != null) {
      resource.putObject("securityContext").put("reference", securityContext);
    }
    // FHIR forbids an empty string.
    return Json.toBytes(content.length == 0 ? resource : resource.put("data", content));
  }

  /** Returns null if an element of {@code resource} has the wrong type, or invalid Base64. */
  static @Nullable Content decodeContent(byte[] resource) {
    Fields fields;
    try {
      fields = Json.fromBytes(Json.MAPPER, ClientJson.createFactory(), resource, Fields.class);
    } catch (IllegalArgumentException _) {
      return null;
    }
    String reference =
        fields.securityContext() == null ? null : fields.securityContext().reference();
    return new Content(
        ContentTypes.formatHeader(parseMediaType(fields.contentType())),
        Objects.requireNonNullElse(fields.data(), Reply.NO_BODY),
        reference != null && isValidSecurityContext(reference) ? reference : null);
  }

  /** The client wrote {@code contentType}, so it need not be valid as a header. */
  private static MediaType parseMediaType(@Nullable String contentType) {
    try {
      return ContentTypes.parseHeader(contentType);
    } catch (ProblemException _) {
      return MediaType.NONE;
    }
  }
}
