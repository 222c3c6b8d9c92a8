package com.vadelma.vault.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonEncoding;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.ByteSourceJsonBootstrapper;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;

/**
 * Creates parsers without Jackson's tables of keys, in which chosen keys collide (CVE-2026-160080
 * and CVE-2026-160388). Only Jackson's parser of characters works without a table, so this factory
 * adds its two missing functions for a byte array: byte offsets, and the check of UTF-8.
 */
public final class UntrustedJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;
  private static final int BYTE_ORDER_MARK_BYTES = 3;

  public UntrustedJsonFactory(JsonFactoryBuilder builder) {
    super(builder.disable(Feature.CANONICALIZE_FIELD_NAMES));
  }

  @Override
  protected JsonParser _createParser(byte[] bytes, int offset, int length, IOContext context)
      throws IOException {
    int start = offset;
    if (isEnabled(Feature.CHARSET_DETECTION)) {
      if (new ByteSourceJsonBootstrapper(context, bytes, offset, length).detectEncoding()
          != JsonEncoding.UTF8) {
        return super._createParser(bytes, offset, length, context);
      }
      if (length >= BYTE_ORDER_MARK_BYTES
          && new String(bytes, offset, BYTE_ORDER_MARK_BYTES, UTF_8).equals("\uFEFF")) {
        start += BYTE_ORDER_MARK_BYTES;
      }
    }
    // JSON allows NUL nowhere, so invalid UTF-8 becomes a syntax error with a location.
    CharsetDecoder decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    var input = new ByteArrayInputStream(bytes, start, offset + length - start);
    return new ByteOffsetParser(
        _createParser(new InputStreamReader(input, decoder), context),
        bytes,
        offset,
        start,
        offset + length);
  }

  /** Converts character offsets to byte offsets, in time proportional to the distance moved. */
  private static final class ByteOffsetParser extends JsonParserDelegate {
    private final byte[] bytes;
    private final int origin;
    private final int start;
    private final int end;
    private int byteIndex;
    private long charOffset;

    /** The text is from {@code start} to {@code end}, and offsets count from {@code origin}. */
    ByteOffsetParser(JsonParser parser, byte[] bytes, int origin, int start, int end) {
      super(parser);
      this.bytes = bytes;
      this.origin = origin;
      this.start = start;
      this.end = end;
      byteIndex = start;
    }

    @Override
    public JsonLocation currentLocation() {
      return addByteOffset(super.currentLocation());
    }

    @Override
    public JsonLocation currentTokenLocation() {
      return addByteOffset(super.currentTokenLocation());
    }

    private JsonLocation addByteOffset(JsonLocation location) {
      long targetOffset = location.getCharOffset();
      while (charOffset > targetOffset && byteIndex > start) {
        charOffset -= countChars(bytes[--byteIndex]);
      }
      while (byteIndex < end && (charOffset < targetOffset || countChars(bytes[byteIndex]) == 0)) {
        charOffset += countChars(bytes[byteIndex++]);
      }
      return new JsonLocation(
          location.contentReference(),
          byteIndex - origin,
          targetOffset,
          location.getLineNr(),
          location.getColumnNr());
    }

    /** Returns the UTF-16 length of the code point that {@code value} starts, or 0 for none. */
    private static int countChars(byte value) {
      if ((value & 0xc0) == 0x80) {
        return 0;
      }
      return (value & 0xf8) == 0xf0 ? 2 : 1;
    }
  }
}
