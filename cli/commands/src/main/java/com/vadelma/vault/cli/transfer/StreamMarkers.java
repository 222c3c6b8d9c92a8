package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * The white space with which release 0.4.0 marked the first and last line of an uncompressed stream
 * export. An import removes it, and detects a truncation between the lines of such a file.
 *
 * <p>The first line starts with {@link #START}, and only the last ends with CRLF. An exported line
 * starts with a brace and holds no CR, so neither marker can be part of a record.
 */
final class StreamMarkers {
  private static final byte[] START = "\t \t  \t ".getBytes(US_ASCII);

  private StreamMarkers() {}

  static boolean hasStartMarker(byte[] line) {
    return line.length > START.length
        && line[START.length] == '{'
        && Arrays.equals(line, 0, START.length, START, 0, START.length);
  }

  static byte[] removeStartMarker(byte[] line) {
    return Arrays.copyOfRange(line, START.length, line.length);
  }
}
