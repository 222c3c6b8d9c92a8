package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import java.util.Set;

/** The limits of a record's parts, which the client checks before it sends a request. */
public final class RecordLimits {
  public static final int MAX_ID_BYTES = 256;
  public static final int MAX_BODY_BYTES = 16 << 20;
  public static final int MAX_MEDIA_TYPE_LENGTH = 512;
  public static final int MAX_INDEX_KEY_COUNT = 16;
  public static final int MAX_INDEX_KEY_BYTES = 256;

  /** Holds the longest index keys, even if each of their bytes is escaped. */
  static final int MAX_RESPONSE_HEADER_BYTES = 32 << 10;

  static final String PATH_PREFIX = "/v1/records/";

  private RecordLimits() {}

  /** Throws {@link IllegalArgumentException} unless {@code id} is 1 to 256 bytes of UTF-8. */
  public static void checkId(String id) {
    checkText("id", id, MAX_ID_BYTES);
  }

  /**
   * Throws {@link IllegalArgumentException} for over 16 distinct keys, or one that is not 1 to 256
   * bytes of UTF-8.
   */
  public static void checkIndexKeys(List<String> keys) {
    if (keys.size() > MAX_INDEX_KEY_COUNT && Set.copyOf(keys).size() > MAX_INDEX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "the record has " + keys.size() + " index keys; use at most " + MAX_INDEX_KEY_COUNT);
    }
    keys.forEach(key -> checkText("index key", key, MAX_INDEX_KEY_BYTES));
  }

  private static void checkText(String name, String text, int maxBytes) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length == 0 || bytes.length > maxBytes) {
      throw new IllegalArgumentException(
          name + " has " + bytes.length + " bytes; use 1 to " + maxBytes + " bytes of UTF-8");
    }
    // The encoder replaces an unpaired surrogate with '?', which would name another record.
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException(name + " has an unpaired surrogate; use valid Unicode");
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code body} is larger than 16 MiB. */
  public static void checkBody(byte[] body) {
    if (body.length > MAX_BODY_BYTES) {
      throw new IllegalArgumentException(
          "body is larger than " + MAX_BODY_BYTES + " bytes (16 MiB); split the record");
    }
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code mediaType} is at most 512 printable ASCII
   * characters. The gateway checks its grammar.
   */
  public static void checkMediaType(String mediaType) {
    if (mediaType.length() > MAX_MEDIA_TYPE_LENGTH) {
      throw new IllegalArgumentException(
          "media type has "
              + mediaType.length()
              + " characters; use at most "
              + MAX_MEDIA_TYPE_LENGTH);
    }
    ApiRequest.requirePrintable("media type", mediaType, ' ');
  }

  static String encodePath(String id) {
    checkId(id);
    return PATH_PREFIX + URLEncoder.encode(id, UTF_8).replace("+", "%20");
  }
}
