package com.vadelma.vault.gateway.http;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks a body, as it arrives, against Content-Digest and Repr-Digest (RFC 9530), Digest (RFC
 * 3230) and Content-MD5. All four cover the same bytes, since codings and ranges are refused.
 */
final class BodyDigests {
  private static final List<String> ALGORITHMS = List.of("sha-256", "sha-512", "md5");
  private static final Pattern BYTE_SEQUENCE = Pattern.compile(":([^:]*+):(?:;.*+)?");

  private record Expectation(CheckedHeader header, String algorithm, byte[] value) {}

  private final List<Expectation> expectations = new ArrayList<>();

  /** One for each algorithm, however often the headers name it. */
  private final Map<String, MessageDigest> digests = new HashMap<>();

  private BodyDigests() {}

  /** Returns null if there is no digest. Refuses a header that has none that can be checked. */
  static @Nullable BodyDigests parseHeaders(Map<CheckedHeader, String> headers) {
    if (headers.isEmpty()) {
      return null;
    }
    var result = new BodyDigests();
    headers.forEach(
        (header, value) -> {
          switch (header) {
            case CONTENT_DIGEST, REPR_DIGEST, DIGEST -> result.parseList(header, value);
            case CONTENT_MD5 -> result.addExpectation(header, "md5", value);
            default -> {}
          }
        });
    return result.expectations.isEmpty() ? null : result;
  }

  private void parseList(CheckedHeader header, String list) {
    int previousCount = expectations.size();
    for (String member : list.split(",", -1)) {
      String[] parts = member.strip().split("=", 2);
      String algorithm = parts[0].toLowerCase(Locale.ROOT);
      if (ALGORITHMS.contains(algorithm)) {
        String value = parts.length == 2 ? parts[1] : "";
        Matcher sequence = BYTE_SEQUENCE.matcher(value);
        addExpectation(header, algorithm, sequence.matches() ? sequence.group(1) : value);
      }
    }
    if (expectations.size() == previousCount) {
      throw header.createFailure("names no supported algorithm. Use one of " + ALGORITHMS + ".");
    }
  }

  private void addExpectation(CheckedHeader header, String algorithm, String base64) {
    int length = digests.computeIfAbsent(algorithm, BodyDigests::createDigest).getDigestLength();
    byte[] value;
    try {
      value = Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      value = Reply.NO_BODY;
    }
    if (value.length != length) {
      throw header.createFailure(
          "has a malformed %s value. Send its %d bytes in base64.".formatted(algorithm, length));
    }
    expectations.add(new Expectation(header, algorithm, value));
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks " + algorithm, e);
    }
  }

  void addBytes(byte[] bytes, int offset, int length) {
    digests.values().forEach(digest -> digest.update(bytes, offset, length));
  }

  /** Throws {@link ProblemException} unless every digest matches the bytes that were added. */
  void checkBody() {
    var actual = new HashMap<String, byte[]>();
    digests.forEach((algorithm, digest) -> actual.put(algorithm, digest.digest()));
    for (Expectation expected : expectations) {
      if (!MessageDigest.isEqual(expected.value(), actual.get(expected.algorithm()))) {
        throw new ProblemException(
            Problem.DIGEST_MISMATCH,
            "The body does not match the %s value of %s, and nothing was stored. Check both, and send the request again."
                .formatted(expected.algorithm(), expected.header().getFieldName()));
      }
    }
  }
}
