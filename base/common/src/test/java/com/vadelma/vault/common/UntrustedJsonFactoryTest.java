package com.vadelma.vault.common;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UntrustedJsonFactoryTest {
  private final JsonFactory factory = new UntrustedJsonFactory(new JsonFactoryBuilder());

  /** A table would return the same instance for a repeated key. */
  @Test
  void keysEnterNoTableInAnyEncoding() throws IOException {
    for (Charset charset : List.of(UTF_8, UTF_16)) {
      try (JsonParser parser = factory.createParser("{\"a\":{\"a\":1}}".getBytes(charset))) {
        parser.nextToken();
        String outerKey = parser.nextFieldName();
        parser.nextToken();

        assertThat(parser.nextFieldName()).isEqualTo("a").isNotSameAs(outerKey);
      }
    }
  }

  @Test
  void valuesHaveTheByteOffsetsOfTheStandardParser() throws IOException {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      var text = new StringJoiner(",", trial % 2 == 0 ? "{" : "\uFEFF {", "}");
      for (int index = random.nextInt(40); index >= 0; index--) {
        String string = '"' + "aä€😀\\n".repeat(random.nextInt(300)) + '"';
        String value = List.of(string, "[" + string + "]", "{}", "true").get(random.nextInt(4));
        text.add("\"ä%d\":%s%s".formatted(index, " \r\n".repeat(random.nextInt(2)), value));
      }
      byte[] bytes = text.toString().getBytes(UTF_8);

      assertThat(listValues(factory, bytes)).isEqualTo(listValues(new JsonFactory(), bytes));
    }
  }

  private static List<String> listValues(JsonFactory source, byte[] bytes) throws IOException {
    var values = new ArrayList<String>();
    try (JsonParser parser = source.createParser(bytes)) {
      for (JsonToken token = parser.nextValue(); token != null; token = parser.nextValue()) {
        String text = parser.getText();
        long end = parser.currentLocation().getByteOffset();
        long start = parser.currentTokenLocation().getByteOffset();
        // After a key, the standard parser has already read a number or literal, but no string.
        values.add("%s %d %d".formatted(text, start, token.isBoolean() ? 0 : end));
      }
    }
    return values;
  }

  @ParameterizedTest
  @ValueSource(strings = {"e4", "80", "c080", "eda080", "f09f98"})
  void invalidUtf8IsASyntaxError(String hexBytes) throws IOException {
    try (JsonParser parser =
        factory.createParser(HexFormat.of().parseHex("5b22" + hexBytes + "225d"))) {
      parser.nextToken();

      assertThatThrownBy(parser::skipChildren).isInstanceOf(JsonParseException.class);
    }
  }
}
