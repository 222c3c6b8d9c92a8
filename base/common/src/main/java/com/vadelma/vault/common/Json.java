package com.vadelma.vault.common;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** JSON with snake_case keys. Messages may carry unknown keys; files may not. */
public final class Json {
  /** The shared, thread-safe mapper. Do not reconfigure it. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  private Json() {}

  /** Returns {@code value} as one line of UTF-8. */
  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code value} as one line that is safe to print on a terminal. */
  public static String toText(Object value) {
    return ControlCharacters.escapeText(MAPPER.valueToTree(value).toString());
  }

  /** Parses a message; throws IllegalArgumentException if it is malformed or lacks a key. */
  public static <T> T fromBytes(byte[] bytes, Class<T> type) {
    return fromBytes(MAPPER, MAPPER.getFactory(), bytes, type);
  }

  /** Parses a message with {@code syntax}, and binds it with {@code mapper}. */
  public static <T> T fromBytes(
      ObjectMapper mapper, JsonFactory syntax, byte[] bytes, Class<T> type) {
    try (JsonParser parser = syntax.createParser(bytes)) {
      T value = mapper.readValue(parser, type);
      if (value == null) {
        throw new IllegalArgumentException("expected a JSON object, found null");
      }
      ConfigFiles.findMissingKey(value, "")
          .ifPresent(
              key -> {
                throw new IllegalArgumentException("the JSON key '" + key + "' is missing");
              });
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed JSON for " + type.getSimpleName(), e);
    }
  }

  /** Reads a file strictly; see {@link ConfigFiles#read}. */
  public static <T> T readFile(Path file, Class<T> type) {
    return ConfigFiles.read(MAPPER.getFactory(), file, type);
  }

  /** Replaces {@code file} atomically and durably with indented JSON. */
  public static void writeFileDurably(Path file, Object value) throws IOException {
    String text = MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    DurableFiles.writeAtomically(file, text);
  }
}
