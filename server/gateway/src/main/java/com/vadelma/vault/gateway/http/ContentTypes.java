package com.vadelma.vault.gateway.http;

import com.vadelma.vault.crypto.MediaType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between a record's {@link MediaType} and HTTP headers. */
final class ContentTypes {
  private static final String TOKEN = "[-!#$%&'*+.^`|~\\w]++";
  private static final String QUOTED_VALUE = "\"(?:[^\"\\\\]|\\\\.)*+\"";

  /** Wider than a token, because clients send values such as {@code type=application/dicom}. */
  private static final String UNQUOTED_VALUE = "[^\\s\",;]++";

  private static final String PARAMETER =
      TOKEN + "=(?:" + QUOTED_VALUE + "|" + UNQUOTED_VALUE + ")";

  /** RFC 9110, section 8.3.1. It excludes a list, and so a repeated header. */
  private static final Pattern GRAMMAR =
      Pattern.compile(TOKEN + "/" + TOKEN + "(?:\\s*+;\\s*+(?:" + PARAMETER + ")?+)*+");

  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString SANDBOX_POLICY =
      AsciiString.cached("sandbox; default-src 'none'");
  private static final Reply INVALID_CONTENT_TYPE =
      Reply.ofProblem(
          Problem.INVALID_HEADER,
          "Content-Type must be one media type of at most "
              + MediaType.MAX_LENGTH
              + " printable ASCII characters, such as 'text/plain; charset=utf-8'. Correct or"
              + " remove it.");

  private ContentTypes() {}

  /**
   * Returns the media type of a store. An empty {@code header} counts as absent, and a tab as a
   * space.
   */
  static MediaType parseHeader(@Nullable String header) {
    if (header == null) {
      return MediaType.NONE;
    }
    MediaType mediaType;
    try {
      mediaType = MediaType.fromText(header.strip().replace('\t', ' '));
    } catch (IllegalArgumentException _) {
      throw new ProblemException(INVALID_CONTENT_TYPE);
    }
    if (mediaType.isLiteral() && !GRAMMAR.matcher(mediaType.getText()).matches()) {
      throw new ProblemException(INVALID_CONTENT_TYPE);
    }
    return mediaType;
  }

  static CharSequence formatHeader(MediaType mediaType) {
    String text = mediaType.getText();
    return text.isEmpty() ? HttpHeaderValues.APPLICATION_OCTET_STREAM : text;
  }

  /**
   * Adds the headers that keep a browser from running a record of {@code contentType} as a page.
   * Browsers only download {@code application/octet-stream}, which therefore needs none.
   */
  static void addSandboxHeaders(
      CharSequence contentType, BiConsumer<AsciiString, CharSequence> headers) {
    if (!HttpHeaderValues.APPLICATION_OCTET_STREAM.contentEquals(contentType)) {
      headers.accept(CONTENT_TYPE_OPTIONS, NO_SNIFF);
      headers.accept(HttpHeaderNames.CONTENT_SECURITY_POLICY, SANDBOX_POLICY);
    }
  }
}
