package com.vadelma.vault.gateway.http;

import com.vadelma.vault.network.IdChecksum;
import com.vadelma.vault.shard.api.Operation;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Decodes record ids from request targets. Nothing is trimmed or normalized, and + stays +. */
final class RecordIds {
  private RecordIds() {}

  /** Decodes {@code target} from {@code start} on. Each char of {@code target} is one byte. */
  static byte[] decodeId(String target, int start) {
    byte[] id = new byte[Math.min(target.length() - start, Operation.MAX_ID_BYTES)];
    int length = 0;
    boolean ascii = true;
    int index = start;
    while (index < target.length()) {
      int value = target.charAt(index++);
      if (value == '%') {
        value = decodeEscape(target, index);
        index += 2;
      } else if (value == '?' || value == '#' || value <= ' ' || value == 0x7f) {
        throw createFailure("has a literal ?, #, space or control character. Percent-encode it.");
      }
      if (length == id.length) {
        throw createFailure("is longer than " + Operation.MAX_ID_BYTES + " bytes. Shorten it.");
      }
      id[length++] = (byte) value;
      ascii &= value < 0x80;
    }
    if (length == 0) {
      throw createFailure("is empty. Append it to /v1/records/.");
    }
    if (!ascii) {
      checkUtf8(ByteBuffer.wrap(id, 0, length));
    }
    return length == id.length ? id : Arrays.copyOf(id, length);
  }

  /** Refuses an {@code id} that differs from the one whose {@code checksum} the client sent. */
  static void verifyChecksum(byte[] id, @Nullable String checksum) {
    if (checksum != null && !checksum.equalsIgnoreCase(IdChecksum.computeChecksum(id))) {
      throw createFailure(
          "does not match Vadelma-Id-CRC32. Make any proxy pass the path on without decoding,"
              + " encoding or normalizing it.");
    }
  }

  private static int decodeEscape(String target, int index) {
    if (index + 2 > target.length()
        || !HexFormat.isHexDigit(target.charAt(index))
        || !HexFormat.isHexDigit(target.charAt(index + 1))) {
      throw createFailure("has a % without two hexadecimal digits. Write a literal % as %25.");
    }
    return HexFormat.fromHexDigits(target, index, index + 2);
  }

  private static void checkUtf8(ByteBuffer id) {
    try {
      StandardCharsets.UTF_8.newDecoder().decode(id);
    } catch (CharacterCodingException e) {
      throw createFailure("is not valid UTF-8. Encode it as UTF-8, then percent-encode it.");
    }
  }

  private static ProblemException createFailure(String cause) {
    return new ProblemException(Problem.INVALID_ID, "The id " + cause);
  }
}
