package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.common.FhirResourceState;
import com.vadelma.vault.common.UntrustedJsonFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A FHIR resource in JSON. It sets {@code id}, {@code meta.versionId} and {@code meta.lastUpdated}
 * by splicing, so every other byte, and with it the precision of each decimal, stays as the client
 * wrote it.
 */
final class FhirResource {
  static final String MEDIA_TYPE = "application/fhir+json";

  /** Bounds the memory of the check for duplicate keys. */
  static final int MAX_DISTINCT_KEYS = 8192;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private static final String VERSION_KEY = "versionId";
  private static final String LAST_UPDATED_KEY = "lastUpdated";
  private static final DateTimeFormatter INSTANT_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** A range of the body, with its decoded value or its replacement. */
  private record Span(int start, int end, String text) {}

  private final byte[] body;
  private final Set<String> distinctKeys = new HashSet<>();
  private @Nullable Span type;
  private @Nullable Span id;
  private @Nullable Span versionId;
  private @Nullable Span lastUpdated;

  /** The offset of the key of {@link #lastUpdated}, and that of the next key in meta or -1. */
  private int lastUpdatedKeyOffset;

  private int nextKeyOffset = -1;

  /** The offset after the opening brace of {@code meta}, or -1. */
  private int metaOffset = -1;

  private boolean hasMetaFields;

  private FhirResource(byte[] body) {
    this.body = body;
  }

  /** Returns null unless {@code body} is one JSON object in UTF-8 with a {@code resourceType}. */
  static @Nullable FhirResource parseBody(byte[] body) {
    var resource = new FhirResource(body);
    try (JsonParser parser = createParser(body, 0)) {
      expectToken(parser, JsonToken.START_OBJECT);
      resource.readFields(parser);
      return parser.nextToken() == null && resource.type != null ? resource : null;
    } catch (IOException _) {
      return null;
    }
  }

  private static JsonParser createParser(byte[] body, int offset) throws IOException {
    return new UntrustedJsonFactory(
            ClientJson.createFactoryBuilder().disable(JsonFactory.Feature.CHARSET_DETECTION))
        .createParser(body, offset, body.length - offset);
  }

  /** Parses a stored record, which may start with a byte order mark, and omits that mark. */
  static @Nullable FhirResource parseRecord(byte[] body) {
    boolean hasMark = Arrays.mismatch(body, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length;
    return parseBody(
        hasMark ? Arrays.copyOfRange(body, BYTE_ORDER_MARK.length, body.length) : body);
  }

  private void readFields(JsonParser parser) throws IOException {
    for (String key = readKey(parser); key != null; key = readKey(parser)) {
      switch (key) {
        case "resourceType" -> type = readString(parser);
        case "id" -> id = readString(parser);
        case "meta" -> readMeta(parser);
        default -> skipValue(parser);
      }
    }
  }

  private void readMeta(JsonParser parser) throws IOException {
    metaOffset = expectToken(parser, JsonToken.START_OBJECT) + 1;
    for (String key = readKey(parser); key != null; key = readKey(parser)) {
      hasMetaFields = true;
      if (lastUpdated != null && nextKeyOffset < 0) {
        nextKeyOffset = getTokenOffset(parser);
      }
      switch (key) {
        case VERSION_KEY -> versionId = readScalar(parser);
        case LAST_UPDATED_KEY -> {
          lastUpdatedKeyOffset = getTokenOffset(parser);
          lastUpdated = readScalar(parser);
        }
        default -> skipValue(parser);
      }
    }
  }

  private static int getTokenOffset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  /** Reads a value that the gateway replaces. Some exporters write a number or null there. */
  private static Span readScalar(JsonParser parser) throws IOException {
    if (!parser.nextToken().isScalarValue()) {
      throw new IOException("expected a scalar value");
    }
    int start = getTokenOffset(parser);
    String text = parser.getText();
    return parser.hasToken(JsonToken.VALUE_STRING)
        ? new Span(start, (int) parser.currentLocation().getByteOffset(), text)
        : new Span(start, start + text.length(), text);
  }

  /** Reads the next token and returns its offset. */
  private static int expectToken(JsonParser parser, JsonToken expected) throws IOException {
    if (parser.nextToken() != expected) {
      throw new IOException("expected " + expected);
    }
    return getTokenOffset(parser);
  }

  private static Span readString(JsonParser parser) throws IOException {
    int start = expectToken(parser, JsonToken.VALUE_STRING);
    String text = parser.getText();
    return new Span(start, (int) parser.currentLocation().getByteOffset(), text);
  }

  private @Nullable String readKey(JsonParser parser) throws IOException {
    return readToken(parser) == JsonToken.FIELD_NAME ? parser.currentName() : null;
  }

  private void skipValue(JsonParser parser) throws IOException {
    int depth = parser.getParsingContext().getNestingDepth();
    do {
      readToken(parser);
    } while (parser.getParsingContext().getNestingDepth() > depth);
  }

  /** Reads a token inside an object, where the end of the input is an error. */
  private JsonToken readToken(JsonParser parser) throws IOException {
    JsonToken token = parser.nextToken();
    if (token == JsonToken.FIELD_NAME
        && distinctKeys.add(parser.currentName())
        && distinctKeys.size() > MAX_DISTINCT_KEYS) {
      throw new IOException("more than " + MAX_DISTINCT_KEYS + " distinct keys");
    }
    return token;
  }

  String getType() {
    return Objects.requireNonNull(type).text();
  }

  @Nullable String getId() {
    return id == null ? null : id.text();
  }

  FhirResourceState readState() {
    if (metaOffset < 0) {
      return FhirResourceState.COMPLETE;
    }
    try (JsonParser parser = createParser(body, metaOffset - 1)) {
      parser.nextToken();
      return FhirResourceState.readMeta(parser);
    } catch (IOException e) {
      throw new UncheckedIOException("parseBody has accepted this JSON", e);
    }
  }

  /** Returns {@code meta.lastUpdated}, or null unless it is an instant with a four-digit year. */
  @Nullable Instant parseLastUpdated() {
    if (lastUpdated == null || lastUpdated.text().indexOf('-') != 4) {
      return null;
    }
    try {
      return Instant.parse(lastUpdated.text());
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  /**
   * Returns the body with {@code newId}, which needs no escaping, and with {@code version} as its
   * {@code meta.versionId} unless that is 0.
   */
  byte[] encodeWith(String newId, long version) {
    Span idEdit = createIdEdit(newId);
    return version == 0
        ? applyEdits(idEdit)
        : applyEdits(idEdit, createMetaEdit(VERSION_KEY, versionId, EntityTags.formatTag(version)));
  }

  /** Returns the body with {@code newId}, and with {@code time} as its {@code meta.lastUpdated}. */
  byte[] encodeWithLastUpdated(String newId, Instant time) {
    return applyEdits(
        createIdEdit(newId),
        createMetaEdit(LAST_UPDATED_KEY, lastUpdated, '"' + INSTANT_FORMAT.format(time) + '"'));
  }

  /** Returns the body without its {@code meta.lastUpdated}, which must exist. */
  byte[] encodeWithoutLastUpdated() {
    if (nextKeyOffset >= 0) {
      return applyEdits(new Span(lastUpdatedKeyOffset, nextKeyOffset, ""));
    }
    // The last member goes with the comma before it, unless it is also the first.
    int start = lastUpdatedKeyOffset;
    while (start > metaOffset && body[start] != ',') {
      start--;
    }
    return applyEdits(new Span(start, Objects.requireNonNull(lastUpdated).end(), ""));
  }

  private Span createIdEdit(String newId) {
    int typeEnd = Objects.requireNonNull(type).end();
    String quotedId = '"' + newId + '"';
    return id == null
        ? new Span(typeEnd, typeEnd, ",\"id\":" + quotedId)
        : new Span(id.start(), id.end(), quotedId);
  }

  private Span createMetaEdit(String key, @Nullable Span oldValue, String quotedValue) {
    if (oldValue != null) {
      return new Span(oldValue.start(), oldValue.end(), quotedValue);
    }
    int typeEnd = Objects.requireNonNull(type).end();
    String field = '"' + key + "\":" + quotedValue;
    return metaOffset < 0
        ? new Span(typeEnd, typeEnd, ",\"meta\":{" + field + "}")
        : new Span(metaOffset, metaOffset, hasMetaFields ? field + "," : field);
  }

  private byte[] applyEdits(Span... edits) {
    Arrays.sort(edits, Comparator.comparingInt(Span::start));
    var output = new ByteArrayOutputStream(body.length + 128);
    int offset = 0;
    for (Span edit : edits) {
      output.write(body, offset, edit.start() - offset);
      output.writeBytes(edit.text().getBytes(UTF_8));
      offset = edit.end();
    }
    output.write(body, offset, body.length - offset);
    return output.toByteArray();
  }
}
