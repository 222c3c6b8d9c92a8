package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.TeeInputStream;

/** How the JSON values of an input are delimited. */
enum InputLayout {
  NDJSON,
  /** Values that may span lines, or the only line of a {@code .json} file. */
  DOCUMENT;

  private static final int MAX_INSPECTED_LINES = 1000;

  /** Replaces a line of over {@link LineReader#MAX_LINE_BYTES}. */
  private static final byte[] UNTERMINATED_OBJECT = {'{'};

  /** Reads the first lines of {@code input}. Bad lines at the start of NDJSON do not hide it. */
  static InputLayout detectLayout(InputFile file, InputStream input) throws IOException {
    var inspected = new ByteArrayOutputStream();
    var reader =
        new LineReader(
            BoundedInputStream.builder()
                .setInputStream(new TeeInputStream(input, inspected))
                .setMaxCount(2L * LineReader.MAX_LINE_BYTES)
                .get());
    boolean hasNdjsonSuffix = file.hasNdjsonName() && !file.isStandardInput();
    byte[] firstLine;
    try {
      firstLine = readNonBlankLine(reader);
    } catch (BadLineException lineTooLong) {
      if (hasNdjsonSuffix) {
        return NDJSON;
      }
      firstLine = UNTERMINATED_OBJECT;
    }
    boolean isArray = startsWith(firstLine, '[');
    if (!isArray && !startsWith(firstLine, '{')) {
      return NDJSON;
    }
    if (isObject(firstLine)) {
      return file.hasJsonName() && readBoundedLine(reader).length == 0 ? DOCUMENT : NDJSON;
    }
    if (isArray && !hasNdjsonSuffix) {
      return DOCUMENT;
    }
    return hasObjectLine(reader, file.hasNdjsonName() ? MAX_INSPECTED_LINES : 1)
            && !startsWithMultilineValue(inspected.toByteArray())
        ? NDJSON
        : DOCUMENT;
  }

  /** Returns whether the first value in {@code head} is valid JSON and spans several lines. */
  private static boolean startsWithMultilineValue(byte[] head) throws IOException {
    try (JsonParser parser =
        JsonSlice.createFactory().createParser(BOMInputStream.builder().setByteArray(head).get())) {
      parser.nextToken();
      int firstLineNumber = parser.currentTokenLocation().getLineNr();
      return parser.skipChildren().currentTokenLocation().getLineNr() > firstLineNumber;
    } catch (JsonProcessingException _) {
      return false;
    }
  }

  /** Returns whether {@code line} ends with a token that an element or member must follow. */
  static boolean endsInsideValue(byte[] line) {
    for (int index = line.length - 1; index >= 0; index--) {
      if (!Character.isWhitespace(line[index])) {
        return "[,:".indexOf(line[index]) >= 0;
      }
    }
    return false;
  }

  /** Ignores an object that a comma or closing bracket follows, since that is a nested value. */
  private static boolean hasObjectLine(LineReader reader, int maxLineCount) throws IOException {
    byte[] line = readBoundedLine(reader);
    for (int lineCount = 0; lineCount < maxLineCount && line.length > 0; lineCount++) {
      byte[] nextLine = readBoundedLine(reader);
      if (isObject(line) && ",]}".chars().noneMatch(token -> startsWith(nextLine, token))) {
        return true;
      }
      line = nextLine;
    }
    return false;
  }

  private static byte[] readBoundedLine(LineReader reader) throws IOException {
    try {
      return readNonBlankLine(reader);
    } catch (BadLineException lineTooLong) {
      return UNTERMINATED_OBJECT;
    }
  }

  private static byte[] readNonBlankLine(LineReader reader) throws IOException, BadLineException {
    byte[] line = reader.readLine();
    while (line != null && RecordLine.isBlank(line)) {
      line = reader.readLine();
    }
    return line == null ? new byte[0] : line;
  }

  static boolean startsWith(byte[] line, int token) {
    for (byte value : line) {
      if (!Character.isWhitespace(value)) {
        return value == token;
      }
    }
    return false;
  }

  /** Returns whether {@code line} is exactly one JSON object. */
  static boolean isObject(byte[] line) {
    try {
      return startsWith(line, '{') && JsonSlice.ofBytes(line).readValues().size() == 1;
    } catch (BadLineException _) {
      return false;
    }
  }
}
