package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.vadelma.vault.common.UntrustedJsonFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * JSON text in a range of {@code bytes}. Its parts are ranges too, so a resource keeps its own
 * bytes.
 *
 * @param lineNumber the line of the input on which the range starts
 */
record JsonSlice(byte[] bytes, int start, int end, long lineNumber) {
  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder().maxStringLength(LineReader.MAX_LINE_BYTES).build();

  /** The value of an absent key. */
  static final JsonSlice ABSENT = new JsonSlice(new byte[0], 0, 0, 0);

  /** The fields of an object. */
  record Fields(Map<String, JsonSlice> values) {
    JsonSlice getValue(String key) {
      return values.getOrDefault(key, ABSENT);
    }

    /** Returns an empty string unless the value of {@code key} is a string. */
    String readText(String key) throws BadLineException {
      return getValue(key).readText();
    }
  }

  static JsonFactory createFactory() {
    return new UntrustedJsonFactory(
        new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(CONSTRAINTS));
  }

  static JsonSlice ofBytes(byte[] bytes) {
    return new JsonSlice(bytes, 0, bytes.length, 1);
  }

  byte[] copyBytes() {
    return Arrays.copyOfRange(bytes, start, end);
  }

  boolean isAbsent() {
    return start == end;
  }

  boolean isAbsentOrNull() {
    return isAbsent() || bytes[start] == 'n';
  }

  /** Returns whether the range starts a line and has no line break. */
  boolean isSingleLine() {
    return (start == 0 || bytes[start - 1] == '\n')
        && IntStream.range(start, end).noneMatch(index -> bytes[index] == '\n');
  }

  boolean isArray() {
    return !isAbsent() && bytes[start] == '[';
  }

  /** Checks the syntax of the whole range, and returns its top-level values. */
  List<JsonSlice> readValues() throws BadLineException {
    return parseWith(parser -> readSlicesUntil(parser, null));
  }

  /** Returns an empty string unless this is a string. */
  String readText() throws BadLineException {
    return isAbsent()
        ? ""
        : parseWith(parser -> Objects.requireNonNullElse(parser.nextTextValue(), ""));
  }

  /** Reads this as the value of a resource's {@code meta}. */
  ResourceMeta readMeta() throws BadLineException {
    return parseWith(
        parser -> parser.nextToken() == null ? ResourceMeta.ABSENT : ResourceMeta.readMeta(parser));
  }

  /** Returns the strings that are the value of one of {@code keys}, at any depth. */
  List<JsonSlice> findStrings(Set<String> keys) throws BadLineException {
    return parseWith(
        parser -> {
          var strings = new ArrayList<JsonSlice>();
          for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
            if (token == JsonToken.VALUE_STRING
                && keys.contains(Objects.toString(parser.currentName(), ""))) {
              strings.add(readSlice(parser));
            }
          }
          return strings;
        });
  }

  /** Returns the SHA-256 of the tokens, which white space and the form of escapes do not change. */
  byte[] computeDigest() throws BadLineException {
    return parseWith(
        parser -> {
          MessageDigest digest = DigestUtils.getSha256Digest();
          for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
            String text = parser.getText();
            DigestUtils.updateDigest(digest, token.id() + " " + text.length() + " " + text);
          }
          return digest.digest();
        });
  }

  /** Returns the elements of an array; none for any other value. */
  List<JsonSlice> readElements() throws BadLineException {
    return parseWith(
        parser ->
            parser.nextToken() == JsonToken.START_ARRAY
                ? readSlicesUntil(parser, JsonToken.END_ARRAY)
                : List.of());
  }

  /** Returns the fields of an object; none for any other value. */
  Fields readFields() throws BadLineException {
    if (isAbsent()) {
      return new Fields(Map.of());
    }
    var values = new HashMap<String, JsonSlice>();
    int keyCount =
        parseWith(
            parser -> {
              int count = 0;
              if (parser.nextToken() == JsonToken.START_OBJECT) {
                for (; parser.nextValue() != JsonToken.END_OBJECT; count++) {
                  values.put(parser.currentName(), readSlice(parser));
                }
              }
              return count;
            });
    if (keyCount != values.size()) {
      throw new BadLineException("an object has a repeated key; remove one");
    }
    return new Fields(values);
  }

  private List<JsonSlice> readSlicesUntil(JsonParser parser, @Nullable JsonToken lastToken)
      throws IOException {
    var slices = new ArrayList<JsonSlice>();
    while (parser.nextToken() != lastToken) {
      slices.add(readSlice(parser));
    }
    return slices;
  }

  private JsonSlice readSlice(JsonParser parser) throws IOException {
    JsonLocation first = parser.currentTokenLocation();
    parser.skipChildren().finishToken();
    return new JsonSlice(
        bytes,
        start + (int) first.getByteOffset(),
        Math.min(end, start + (int) parser.currentLocation().getByteOffset()),
        lineNumber + first.getLineNr() - 1);
  }

  private <T> T parseWith(IOFunction<JsonParser, T> reader) throws BadLineException {
    try (JsonParser parser = createFactory().createParser(bytes, start, end - start)) {
      return reader.apply(parser);
    } catch (JsonProcessingException e) {
      throw describeSyntaxError(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reports only the location, because Jackson's message would quote patient data. */
  static BadLineException describeSyntaxError(JsonProcessingException failure) {
    if (failure instanceof StreamConstraintsException) {
      return new BadLineException(
          "the JSON is nested deeper than 1000 levels, or has a number of over 1000 digits or an"
              + " oversized key or id; store it with 'vadelma put'");
    }
    JsonLocation location = failure.getLocation();
    String position =
        location == null
            ? ""
            : " near character "
                + location.getColumnNr()
                + (location.getLineNr() > 1 ? " of line " + location.getLineNr() : "");
    return new BadLineException(
        "invalid JSON or UTF-8" + position + "; correct it, or get a complete copy in UTF-8");
  }
}
