package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.shard.api.PageQuery;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The decoded parameters of a search or an operation.
 *
 * @param parameters all but those of paging and formatting
 */
record FhirQuery(List<Map.Entry<String, String>> parameters, int count, @Nullable String cursor) {
  static final int MAX_BODY_BYTES = 4096;

  private static final int DEFAULT_COUNT = 100;

  /** Parses the URL's query and {@code form}, or throws {@link ProblemException}. */
  static FhirQuery parseQuery(RequestHead head, byte[] form) {
    return parseText(head.getQuery() + "&" + new String(form, ISO_8859_1));
  }

  static FhirQuery parseText(String text) {
    var parameters = new ArrayList<Map.Entry<String, String>>();
    Integer count = null;
    String cursor = null;
    for (String pair : text.split("&", -1)) {
      if (FhirTarget.isIgnoredParameter(pair)) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String name = decodeText(parts[0]);
      String value = parts.length == 2 ? decodeText(parts[1]) : "";
      if (name.equals("_count") && count == null && value.matches("[1-9][0-9]{0,8}")) {
        count = Math.min(Integer.parseInt(value), PageQuery.MAX_LIMIT);
      } else if (name.equals("_cursor") && cursor == null) {
        cursor = value;
      } else if (name.equals("_count") || name.equals("_cursor")) {
        throw createFailure("_count must be positive, and neither it nor _cursor may be repeated.");
      } else {
        parameters.add(Map.entry(name, value));
      }
    }
    return new FhirQuery(parameters, count == null ? DEFAULT_COUNT : count, cursor);
  }

  private static String decodeText(String text) {
    String message = "The parameters must be percent-encoded UTF-8. Correct their encoding.";
    String decoded;
    try {
      decoded = URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException _) {
      throw createFailure(message);
    }
    if (decoded.indexOf('\uFFFD') >= 0
        || !text.chars().allMatch(character -> character >= ' ' && character <= '~')) {
      throw createFailure(message);
    }
    return decoded;
  }

  /** Refuses the body of an operation unless it is empty, or a Parameters resource without any. */
  static void checkOperationBody(byte[] body) {
    if (body.length > 0 && !isEmptyParameters(body)) {
      throw createFailure(
          "The body of this operation must be empty, or a Parameters resource without parameters.");
    }
  }

  private static boolean isEmptyParameters(byte[] body) {
    FhirResource resource = FhirResource.parseBody(body);
    return resource != null
        && resource.getType().equals("Parameters")
        && Json.fromBytes(Json.MAPPER, ClientJson.createFactory(), body, JsonNode.class)
            .path("parameter")
            .isEmpty();
  }

  static void checkBodyLength(long length) {
    if (length > MAX_BODY_BYTES) {
      throw new ProblemException(
          Problem.BODY_TOO_LARGE,
          "The parameters in the body exceed " + MAX_BODY_BYTES + " bytes. Shorten them.");
    }
  }

  static ProblemException createFailure(String detail) {
    return new ProblemException(Problem.INVALID_ARGUMENT, detail);
  }

  /** Returns the query of the page that starts at {@code pageCursor}. */
  String formatQuery(@Nullable String pageCursor) {
    return parameters.stream()
            .map(each -> encodeText(each.getKey()) + "=" + encodeText(each.getValue()) + "&")
            .collect(Collectors.joining())
        + "_count="
        + count
        + (pageCursor == null ? "" : "&_cursor=" + encodeText(pageCursor));
  }

  private static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  @Override
  public String toString() {
    return "FhirQuery[redacted]";
  }
}
