package com.vadelma.vault.gateway.routing;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A reading of a {@link ClusterClock}. Only readings with equal {@code clockId} are comparable. */
public record ClusterTime(long clockId, long millis) {
  private static final Pattern HEADER_PATTERN = Pattern.compile("([0-9a-f]{16})-(-?[0-9]{1,18})");

  /** Returns null unless {@code value} has the form of {@link #formatHeader}. */
  public static @Nullable ClusterTime parseHeader(String value) {
    Matcher matcher = HEADER_PATTERN.matcher(value);
    return matcher.matches()
        ? new ClusterTime(
            HexFormat.fromHexDigitsToLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }

  public String formatHeader() {
    return HexFormat.of().toHexDigits(clockId) + "-" + millis;
  }

  static ClusterTime readFrom(ByteBuf input) {
    return new ClusterTime(input.readLong(), input.readLong());
  }

  void writeTo(ByteBuf output) {
    output.writeLong(clockId).writeLong(millis);
  }
}
