package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.network.ApiHeaders;
import com.vadelma.vault.network.IdChecksum;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request to a gateway. The client adds the Authorization header.
 *
 * @param recordId the id in {@code path}, by which the request is routed; null for any gateway
 */
public record ApiRequest(
    String method,
    String path,
    Map<String, String> headers,
    byte[] body,
    @Nullable String recordId) {
  static final String MISMATCH_MESSAGE =
      "the response has the Vadelma-Request-Id of another request; check any proxy";

  private static final byte[] EMPTY_BODY = {};

  /** Excludes a search and an operation, which no single shard answers. */
  private static final Pattern FHIR_RESOURCE_PATH =
      Pattern.compile("/fhir(/[a-z0-9-]+)?/[A-Z][A-Za-z]*/(?!_search|[^/?]+/(\\$|%24))[^/?]");

  /** Rejects text that would change the structure of the HTTP message. */
  public ApiRequest {
    requireToken("method", method);
    requirePrintable("path", path, '!');
    headers.forEach(
        (name, value) -> {
          requireToken("header name", name);
          requirePrintable(name, value, ' ');
        });
    // Spaces around a value are not part of it (RFC 9110, section 5.5).
    var strippedHeaders = new HashMap<>(headers);
    strippedHeaders.replaceAll((name, value) -> value.strip());
    headers = strippedHeaders;
  }

  /** Creates a request without headers or body. {@code path} is already percent-encoded. */
  public static ApiRequest of(String method, String path) {
    return new ApiRequest(method, path, Map.of(), EMPTY_BODY, null);
  }

  /**
   * Creates a request for the record {@code id}, without a body. It carries the id's checksum, so a
   * gateway refuses it if a proxy has changed the path to another id.
   */
  public static ApiRequest forRecord(String method, String id) {
    Map<String, String> headers =
        Map.of(IdChecksum.HEADER_NAME, IdChecksum.computeChecksum(id.getBytes(UTF_8)));
    return new ApiRequest(method, RecordLimits.encodePath(id), headers, EMPTY_BODY, id);
  }

  public ApiRequest withHeader(String name, String value) {
    var extendedHeaders = new HashMap<>(headers);
    extendedHeaders.put(name, value);
    return new ApiRequest(method, path, extendedHeaders, body, recordId);
  }

  public ApiRequest withBody(byte[] newBody) {
    return new ApiRequest(method, path, headers, newBody, recordId);
  }

  ApiRequest withEndUser(@Nullable String endUser) {
    return endUser == null ? this : withHeader("vadelma-end-user", endUser);
  }

  ApiRequest withNewRequestId() {
    return withHeader(
        ApiHeaders.REQUEST_ID, Long.toHexString(ThreadLocalRandom.current().nextLong()));
  }

  /**
   * Returns false if {@code responseHeaders} name another request. Those of a proxy's own response,
   * and of a gateway before release 0.4.0, name none.
   */
  boolean matchesResponse(Function<String, @Nullable CharSequence> responseHeaders) {
    CharSequence requestId = responseHeaders.apply(ApiHeaders.REQUEST_ID);
    return requestId == null || requestId.toString().equals(headers.get(ApiHeaders.REQUEST_ID));
  }

  boolean hasHeader(String name) {
    return headers.keySet().stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Returns whether the path names one record, in any of its representations. */
  boolean isForRecord() {
    return path.startsWith(RecordLimits.PATH_PREFIX)
        || path.startsWith("/v1/envelopes/")
        || FHIR_RESOURCE_PATH.matcher(path).lookingAt();
  }

  boolean isReadOnly() {
    return method.equals("GET")
        || method.equals("HEAD")
        || path.equals(BatchFetch.PATH)
        || path.equals(QueryPage.PATH);
  }

  private static void requireToken(String name, String value) {
    requirePrintable(name, value, '!');
    if (value.isEmpty() || HttpHeaderValidationUtil.validateToken(value) >= 0) {
      throw new IllegalArgumentException(name + " '" + value + "' is not an HTTP token");
    }
  }

  static void requirePrintable(String name, String value, char lowestCharacter) {
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) < lowestCharacter || value.charAt(index) > '~') {
        throw new IllegalArgumentException(
            name + " must be printable ASCII, but the character at index " + index + " is not");
      }
    }
  }

  /** Omits the path, which may contain a record id. */
  @Override
  public String toString() {
    return method + " request";
  }
}
