package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.network.IdChecksum;
import java.util.HashMap;
import java.util.Map;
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
  private static final byte[] EMPTY_BODY = {};

  /** Rejects text that would change the structure of the HTTP message. */
  public ApiRequest {
    requirePrintable("method", method, '!');
    requirePrintable("path", path, '!');
    headers.forEach(
        (name, value) -> {
          requirePrintable("header name", name, '!');
          requirePrintable(name, value, ' ');
        });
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

  boolean isForRecord() {
    return path.startsWith(RecordLimits.PATH_PREFIX);
  }

  boolean isReadOnly() {
    return method.equals("GET") || method.equals("HEAD") || path.equals(BatchFetch.PATH);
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
