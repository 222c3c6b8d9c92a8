package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.common.UntrustedJsonFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A FHIR resource in JSON. It sets {@code id} and {@code meta.versionId} by splicing, so every
 * other byte, and with it the precision of each decimal, stays as the client wrote it.
 */
final class FhirResource {
  static final String MEDIA_TYPE = "application/fhir+json";

  /** Bounds the memory of the check for duplicate keys. */
  static final int MAX_DISTINCT_KEYS = 8192;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** A range of the body, with its decoded value or its replacement. */
  private record Span(int start, int end, String text) {}

  private final byte[] body;
  private final Set<String> distinctKeys = new HashSet<>();
  private @Nullable Span type;
  private @Nullable Span id;
  private @Nullable Span versionId;

  /** The offset after the opening brace of {@code meta}, or -1. */
  private int metaOffset = -1;

  private boolean hasMetaFields;

  private FhirResource(byte[] body) {
    this.body = body;
  }

  /** Returns null unless {@code body} is one JSON object in UTF-8 with a {@code resourceType}. */
  static @Nullable FhirResource parseBody(byte[] body) {
    var resource = new FhirResource(body);
    JsonFactory factory =
        new UntrustedJsonFactory(
            ClientJson.createFactoryBuilder().disable(JsonFactory.Feature.CHARSET_DETECTION));
    try (JsonParser parser = factory.createParser(body)) {
      expectToken(parser, JsonToken.START_OBJECT);
      resource.readFields(parser);
      return parser.nextToken() == null && resource.type != null ? resource : null;
    } catch (IOException _) {
      return null;
    }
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
      if (key.equals("versionId")) {
        versionId = readString(parser);
      } else {
        skipValue(parser);
      }
    }
  }

  /** Reads the next token and returns its offset. */
  private static int expectToken(JsonParser parser, JsonToken expected) throws IOException {
    if (parser.nextToken() != expected) {
      throw new IOException("expected " + expected);
    }
    return (int) parser.currentTokenLocation().getByteOffset();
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

  /**
   * Returns the body with {@code newId}, which needs no escaping, and with {@code version} as its
   * {@code meta.versionId} unless that is 0.
   */
  byte[] encodeWith(String newId, long version) {
    int typeEnd = Objects.requireNonNull(type).end();
    var edits = new ArrayList<Span>();
    String quotedId = '"' + newId + '"';
    edits.add(
        id == null
            ? new Span(typeEnd, typeEnd, ",\"id\":" + quotedId)
            : new Span(id.start(), id.end(), quotedId));
    if (version != 0) {
      edits.add(createVersionEdit(EntityTags.formatTag(version), typeEnd));
    }
    edits.sort(Comparator.comparingInt(Span::start));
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

  private Span createVersionEdit(String quotedVersion, int typeEnd) {
    if (versionId != null) {
      return new Span(versionId.start(), versionId.end(), quotedVersion);
    }
    String field = "\"versionId\":" + quotedVersion;
    return metaOffset < 0
        ? new Span(typeEnd, typeEnd, ",\"meta\":{" + field + "}")
        : new Span(metaOffset, metaOffset, hasMetaFields ? field + "," : field);
  }
}
