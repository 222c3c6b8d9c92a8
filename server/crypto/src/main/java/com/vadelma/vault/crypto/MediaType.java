package com.vadelma.vault.crypto;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A record's media type, or the substring of it that one {@link PageEntry} holds. It is as secret
 * as the body, so it never prints itself. Its text is safe as an HTTP field value; the gateway
 * checks the grammar.
 */
public final class MediaType {
  public static final int MAX_LENGTH = 512;

  /** The size of the length field before a literal, which is a text without a code of its own. */
  public static final int LITERAL_HEADER_BYTES = 2;

  static final int LITERAL_CODE = 127;

  /**
   * The index is the stored code: append only, raise the page format version, and stay below 126,
   * which marks index keys.
   */
  private static final List<String> CODED_TEXTS =
      List.of(
          "",
          "application/octet-stream",
          "application/fhir+json",
          "application/fhir+json; charset=utf-8",
          "application/fhir+json; charset=UTF-8",
          "application/fhir+json;charset=utf-8",
          "application/fhir+json;charset=UTF-8",
          "application/json",
          "application/json; charset=utf-8",
          "application/json; charset=UTF-8",
          "application/json;charset=utf-8",
          "application/json;charset=UTF-8",
          "text/plain",
          "text/plain; charset=utf-8",
          "text/plain; charset=UTF-8",
          "text/plain;charset=utf-8",
          "text/plain;charset=UTF-8",
          "application/cbor",
          "application/cda+xml",
          "application/dicom",
          "application/dicom+json",
          "application/fhir+ndjson",
          "application/fhir+xml",
          "application/gzip",
          "application/pdf",
          "application/x-ndjson",
          "application/x-www-form-urlencoded",
          "application/xml",
          "application/zip",
          "image/jpeg",
          "image/png",
          "image/tiff",
          "text/csv",
          "text/html",
          "text/xml",
          "x-application/hl7-v2+er7");

  private static final List<MediaType> TYPES_BY_CODE =
      IntStream.range(0, CODED_TEXTS.size())
          .mapToObj(code -> new MediaType(CODED_TEXTS.get(code), code))
          .toList();
  private static final Map<String, MediaType> TYPES_BY_TEXT =
      TYPES_BY_CODE.stream().collect(Collectors.toUnmodifiableMap(type -> type.text, type -> type));

  /** The media type of a record that was stored without one. Its text is empty. */
  public static final MediaType NONE = fromCode(0);

  private final String text;
  private final int code;

  private MediaType(String text, int code) {
    this.text = text;
    this.code = code;
  }

  /**
   * Returns the media type with exactly {@code text}.
   *
   * @throws IllegalArgumentException if {@code text} is too long or not printable ASCII
   */
  public static MediaType fromText(String text) {
    MediaType codedType = TYPES_BY_TEXT.get(text);
    if (codedType != null) {
      return codedType;
    }
    if (!isValidText(text)) {
      throw new IllegalArgumentException(
          "text must be at most " + MAX_LENGTH + " printable ASCII characters");
    }
    return new MediaType(text, LITERAL_CODE);
  }

  private static boolean isValidText(String text) {
    return text.length() <= MAX_LENGTH
        && text.chars().allMatch(value -> value >= ' ' && value <= '~');
  }

  static MediaType fromCode(int code) {
    return TYPES_BY_CODE.get(code);
  }

  int getCode() {
    return code;
  }

  public String getText() {
    return text;
  }

  /** Returns whether a page stores the text instead of a code. */
  public boolean isLiteral() {
    return code == LITERAL_CODE;
  }

  /** Returns the bytes that this media type adds to an entry. */
  public int getEncodedSize() {
    return isLiteral() ? LITERAL_HEADER_BYTES + text.length() : 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MediaType type && text.equals(type.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return "MediaType[redacted]";
  }
}
