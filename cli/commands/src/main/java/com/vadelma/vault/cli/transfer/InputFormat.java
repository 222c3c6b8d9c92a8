package com.vadelma.vault.cli.transfer;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.ArchiveException;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/** Names an input that is not JSON, so that it gets one message instead of one for each line. */
final class InputFormat {
  static final int HEAD_BYTES = 4096;
  private static final String LEADING_SPACE = "(?:\\xef\\xbb\\xbf)?\\s*+";
  private static final Pattern WIDE_TEXT =
      Pattern.compile("\\xff\\xfe|\\x00{0,2}\\xfe\\xff|[{\\[]\\x00|\\x00{1,3}[{\\[]");
  private static final Pattern HL7_V2 = Pattern.compile(LEADING_SPACE + "(?:MSH|FHS|BHS)\\|");
  private static final Pattern XML = Pattern.compile(LEADING_SPACE + "<");
  private static final Pattern JSON_START = Pattern.compile(LEADING_SPACE + "(?:[{\\[]|\\z)");
  private static final Pattern LATER_JSON_LINE = Pattern.compile("\\n[ \\t]*+\\{ *+\"");
  private static final Pattern LATER_INDENTED_JSON = Pattern.compile("\\n[{\\[]\\r?\\n");

  private InputFormat() {}

  /** Throws unless {@code head}, the first {@link #HEAD_BYTES} of an input, may hold JSON. */
  static void checkJson(byte[] head) throws BadLineException {
    String text = new String(head, StandardCharsets.ISO_8859_1);
    if (WIDE_TEXT.matcher(text).lookingAt()) {
      throw new BadLineException(
          "it is UTF-16 or UTF-32; save it in UTF-8, as with 'iconv -f UTF-16 -t UTF-8'");
    }
    if (JSON_START.matcher(text).lookingAt()) {
      return;
    }
    if (HL7_V2.matcher(text).lookingAt()) {
      throw createConversionAdvice("HL7 v2");
    }
    if (XML.matcher(text).lookingAt()) {
      throw createConversionAdvice("XML or HTML");
    }
    Optional<String> container = detectArchive(head).or(() -> detectCompression(head));
    if (container.isPresent()) {
      throw new BadLineException("it is " + container.get() + "; unpack it and import the result");
    }
    if (!LATER_JSON_LINE.matcher(text).find()) {
      if (LATER_INDENTED_JSON.matcher(text).find() && !text.startsWith("%PDF")) {
        throw new BadLineException(
            "it is not JSON from its first line on; remove the comments or other text around the"
                + " JSON");
      }
      throw createConversionAdvice(text.startsWith("%PDF") ? "a PDF document" : "not JSON");
    }
  }

  private static BadLineException createConversionAdvice(String format) {
    return new BadLineException(
        "it is "
            + format
            + "; convert it to FHIR JSON, or store it as one record with 'vadelma put'");
  }

  private static Optional<String> detectArchive(byte[] head) {
    try {
      return Optional.of(
          "a " + ArchiveStreamFactory.detect(new ByteArrayInputStream(head)) + " archive");
    } catch (ArchiveException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> detectCompression(byte[] head) {
    try {
      return Optional.of(CompressorStreamFactory.detect(new ByteArrayInputStream(head)) + " data");
    } catch (CompressorException _) {
      return Optional.empty();
    }
  }
}
