package com.vadelma.vault.cli.transfer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into lines of bytes. It does not decode text, because a record is stored byte for
 * byte.
 */
final class LineReader {
  /** Holds the largest record in Base64. */
  static final int MAX_LINE_BYTES = 23 << 20;

  static final int LARGE_LINE_BYTES = 256 << 10;

  private static final int BUFFER_BYTES = 1 << 16;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private long lineNumber;
  private boolean endsWithCarriageReturn;

  /** The caller closes {@code input}. */
  LineReader(InputStream input) {
    this.input = input;
  }

  /** Returns the number of the line that was read last, from 1. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether a CR was removed from the end of the line that was returned last. */
  boolean endsWithCarriageReturn() {
    return endsWithCarriageReturn;
  }

  /**
   * Returns the next line without a byte order mark or line ending, or null at the end.
   *
   * @throws BadLineException if the line is too long; the next call reads the following line
   */
  byte @Nullable [] readLine() throws IOException, BadLineException {
    return readLine(() -> {});
  }

  /** Runs {@code onLargeLine} before each append that exceeds {@link #LARGE_LINE_BYTES}. */
  byte @Nullable [] readLine(Runnable onLargeLine) throws IOException, BadLineException {
    var line = new ByteArrayOutputStream();
    boolean terminated = false;
    while (!terminated && fillBuffer()) {
      int end = position;
      while (end < limit && buffer[end] != '\n') {
        end++;
      }
      if (line.size() + end - position > LARGE_LINE_BYTES) {
        onLargeLine.run();
      }
      if (line.size() <= MAX_LINE_BYTES) {
        line.write(buffer, position, end - position);
      }
      terminated = end < limit;
      position = end + 1;
    }
    if (!terminated && line.size() == 0) {
      return null;
    }
    lineNumber++;
    if (line.size() > MAX_LINE_BYTES) {
      throw new BadLineException(
          "the line exceeds the record limit of 16 MiB; write one resource on each line");
    }
    byte[] bytes = line.toByteArray();
    endsWithCarriageReturn = bytes.length > 0 && bytes[bytes.length - 1] == '\r';
    return stripLine(bytes);
  }

  /**
   * Removes a trailing CR, and a byte order mark, which any line of concatenated files may have.
   */
  private static byte[] stripLine(byte[] bytes) {
    int markLength = BYTE_ORDER_MARK.length;
    int start =
        bytes.length >= markLength
                && Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength)
            ? markLength
            : 0;
    int end =
        bytes.length > start && bytes[bytes.length - 1] == '\r' ? bytes.length - 1 : bytes.length;
    return end - start == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end);
  }

  private boolean fillBuffer() throws IOException {
    if (position >= limit) {
      position = 0;
      limit = input.read(buffer);
    }
    return limit > 0;
  }
}
