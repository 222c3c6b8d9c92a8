package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestParsingTest {
  private final Random random = new Random(1);

  @Test
  void everyEncodingOfAnIdDecodesToItsBytes() {
    for (int round = 0; round < 2000; round++) {
      int[] codePoints =
          random
              .ints(1 + random.nextInt(64), 0, random.nextBoolean() ? 0x100 : 0x110000)
              .map(value -> value >= 0xd800 && value <= 0xdfff ? '/' : value)
              .toArray();
      byte[] id = new String(codePoints, 0, codePoints.length).getBytes(UTF_8);
      var target = new StringBuilder("/");
      for (byte signed : id) {
        int value = Byte.toUnsignedInt(signed);
        boolean literal = value > ' ' && "%?#\u007f".indexOf(value) < 0 && random.nextBoolean();
        target.append(
            (literal ? "%c" : random.nextBoolean() ? "%%%02x" : "%%%02X").formatted(value));
      }
      assertThat(RecordIds.decodeId(target.toString(), 1)).isEqualTo(id);
    }
  }

  @Test
  void idLimitCountsDecodedBytes() {
    assertThat(RecordIds.decodeId("%C3%A4".repeat(128), 0)).hasSize(256);
    assertThatThrownBy(() -> RecordIds.decodeId("%C3%A4".repeat(128) + "a", 0))
        .isInstanceOf(ProblemException.class);
  }

  @Test
  void listsOfEntityTagsRoundTrip() {
    for (int round = 0; round < 500; round++) {
      long[] versions = random.longs(1 + random.nextInt(64)).toArray();
      String header =
          Arrays.stream(versions)
              .mapToObj(EntityTags::formatTag)
              .collect(Collectors.joining(random.nextBoolean() ? "," : " ,\t"));
      assertThat(EntityTags.parsePrecondition(header, null).ifMatch()).isEqualTo(versions);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"0000000000000000\"", "\"1\"", "\"a,b\"", "\"*\"", "\"00000000000000011\""})
  void foreignEntityTagMatchesNothing(String header) {
    assertThat(EntityTags.parsePrecondition(header, null).ifMatch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1", "\"a", "\"a\" \"b\"", "*, \"a\""})
  void malformedEntityTagIsRefused(String header) {
    assertThatThrownBy(() -> EntityTags.parsePrecondition(null, header))
        .isInstanceOf(ProblemException.class);
  }

  @Test
  void damagedDigestHeaderNeverAdmitsAnotherBody() throws NoSuchAlgorithmException {
    byte[] body = "body".getBytes(UTF_8);
    String base64 =
        Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(body));
    String header = "unixsum=:AAA=:, sha-256=:" + base64 + ":";
    checkDigest(header, body);
    for (int round = 0; round < 2000; round++) {
      int index = random.nextInt(header.length());
      String damaged =
          header.substring(0, index)
              + ":;,= a/".charAt(random.nextInt(7))
              + header.substring(random.nextInt(index, header.length() + 1));
      assertThatThrownBy(() -> checkDigest(damaged, "Body".getBytes(UTF_8)))
          .as(damaged)
          .isInstanceOf(ProblemException.class);
    }
  }

  private static void checkDigest(String header, byte[] body) {
    BodyDigests digests =
        Objects.requireNonNull(
            BodyDigests.parseHeaders(Map.of(CheckedHeader.CONTENT_DIGEST, header)));
    digests.addBytes(body, 0, body.length);
    digests.checkBody();
  }
}
