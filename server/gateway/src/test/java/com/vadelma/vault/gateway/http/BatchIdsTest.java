package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchIdsTest {
  private final Random random = new Random(1);

  @Test
  void everyEncodingOfIdsParsesToTheirBytesAndIsEchoedInTheReply() throws IOException {
    for (int round = 0; round < 500; round++) {
      List<String> ids = drawIds();
      List<byte[]> parsedIds = BatchIds.parseBody(encodeBody(ids));
      assertThat(decodeIds(parsedIds)).isEqualTo(ids);

      var reply = new BatchReply(parsedIds);
      for (int index = ids.size() - 1; index >= 0; index--) {
        reply.setProblem(index, Problem.values()[random.nextInt(Problem.values().length)]);
      }
      assertThat(Json.MAPPER.readTree(reply.getContent().toString(UTF_8)).findValuesAsText("id"))
          .isEqualTo(ids);
    }
  }

  @Test
  void mutatedBodyIsRefusedOrParsedLikeByAGeneralParser() throws IOException {
    int acceptedCount = 0;
    for (int round = 0; round < 5000; round++) {
      byte[] body = encodeBody(drawIds());
      body[random.nextInt(body.length)] =
          (byte)
              (random.nextBoolean() ? random.nextInt() : "{}[],:\"\\0d".charAt(random.nextInt(10)));
      List<byte[]> ids;
      try {
        ids = BatchIds.parseBody(body);
      } catch (ProblemException e) {
        assertThat(e.getReply().status()).isEqualTo(400);
        continue;
      }
      acceptedCount++;
      assertThat(Json.MAPPER.readValue(body, Object.class))
          .isEqualTo(Map.of("ids", decodeIds(ids)));
    }
    assertThat(acceptedCount).isBetween(100, 4900);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "['secret']",
        "{}",
        "{'secret':[]}",
        "{'ids':null}",
        "{'ids':'secret'}",
        "{'ids':[1]}",
        "{'ids':[null]}",
        "{'ids':[['secret']]}",
        "{'ids':[secret]}",
        "{'ids':['secret',]}",
        "{'ids':['secret']",
        "{'ids':[],'ids':[]}",
        "{'ids':[],'secret':1}",
        "{'ids':[]}{}",
        "{'ids':[]}secret"
      })
  void otherStructureIsRefusedWithoutQuotingIt(String json) {
    assertRefused(json.replace('\'', '"').getBytes(UTF_8), Problem.INVALID_ARGUMENT, "The body");
  }

  @Test
  void otherEncodingIsRefused() {
    assertRefused(
        "{\"ids\":[]}".getBytes(StandardCharsets.UTF_16LE), Problem.INVALID_ARGUMENT, "UTF-8");
    byte[] overlongSlash = "{\"ids\":[\"\300\257\"]}".getBytes(StandardCharsets.ISO_8859_1);
    assertRefused(overlongSlash, Problem.INVALID_ARGUMENT, "UTF-8");
  }

  @Test
  void invalidIdIsNamedByItsIndex() {
    for (String id : List.of("", "secret\\ud800", "ä".repeat(128) + "a")) {
      assertRefused(
          ("{\"ids\":[\"a\",\"" + id + "\"]}").getBytes(UTF_8), Problem.INVALID_ID, "ids[1]");
    }
  }

  @Test
  void idCountIsLimited() {
    assertThat(BatchIds.parseBody(encodeBody(Collections.nCopies(1024, "ä".repeat(128)))))
        .hasSize(1024);
    assertRefused(encodeBody(Collections.nCopies(1025, "a")), Problem.INVALID_ARGUMENT, "1024");
  }

  private static void assertRefused(byte[] body, Problem expectedProblem, String expectedText) {
    assertThatThrownBy(() -> BatchIds.parseBody(body))
        .isInstanceOfSatisfying(
            ProblemException.class,
            failure -> {
              assertThat(failure.getReply().problem()).isEqualTo(expectedProblem);
              assertThat(new String(failure.getReply().body(), UTF_8))
                  .contains(expectedText)
                  .doesNotContain("secret");
            });
  }

  private static List<String> decodeIds(List<byte[]> ids) {
    return ids.stream().map(id -> new String(id, UTF_8)).toList();
  }

  private List<String> drawIds() {
    return Stream.generate(this::drawId).limit(random.nextInt(6)).toList();
  }

  private String drawId() {
    int[] codePoints =
        random
            .ints(1 + random.nextInt(8), 0, random.nextBoolean() ? 0x100 : 0x110000)
            .map(value -> value >= 0xd800 && value <= 0xdfff ? '/' : value)
            .toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private byte[] encodeBody(List<String> ids) {
    return ids.stream()
        .map(this::quoteId)
        .collect(Collectors.joining(random.nextBoolean() ? "," : " ,\n", "{\"ids\": [", "]}\n"))
        .getBytes(UTF_8);
  }

  private String quoteId(String id) {
    var text = new StringBuilder("\"");
    for (int codePoint : id.codePoints().toArray()) {
      if (codePoint >= ' ' && codePoint != '"' && codePoint != '\\' && random.nextBoolean()) {
        text.appendCodePoint(codePoint);
      } else {
        Character.toString(codePoint)
            .chars()
            .forEach(unit -> text.append("\\u%04x".formatted(unit)));
      }
    }
    return text.append('"').toString();
  }
}
