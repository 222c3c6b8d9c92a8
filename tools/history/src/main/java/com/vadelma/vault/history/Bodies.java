package com.vadelma.vault.history;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Creates record bodies and the digests that stand for them in a history. */
public final class Bodies {
  private static final int DIGEST_BYTES = 12;

  private Bodies() {}

  /** Returns at least {@code size} random bytes that start with {@code serialNumber}. */
  static byte[] createBody(long serialNumber, int size, RandomGenerator random) {
    byte[] body = new byte[Math.max(size, Long.BYTES)];
    random.nextBytes(body);
    ByteBuffer.wrap(body).putLong(serialNumber);
    return body;
  }

  /** Returns the length of {@code body} and a prefix of its SHA-256 hash. */
  public static String computeDigest(byte[] body) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(body);
      return body.length + ":" + HexFormat.of().formatHex(hash, 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
