package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.MediaType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A response, independent of the HTTP version.
 *
 * @param contentLength differs from the length of {@code body} for HEAD; -1 for no such header
 * @param version the record version for the ETag, or 0
 * @param allowedMethods the Allow header, or null
 * @param bodyWriter produces the body of a streamed response
 */
public record Reply(
    int status,
    @Nullable CharSequence contentType,
    long contentLength,
    byte[] body,
    long version,
    @Nullable Problem problem,
    @Nullable String allowedMethods,
    @Nullable BodyWriter bodyWriter) {
  static final byte[] NO_BODY = {};

  public static final Reply NO_CONTENT = new Reply(204, null, -1, NO_BODY, 0, null, null, null);

  private static final AsciiString PROBLEM_TYPE = AsciiString.cached("application/problem+json");
  private static final List<Reply> PROBLEM_REPLIES =
      Arrays.stream(Problem.values()).map(value -> ofProblem(value, value.getDetail())).toList();

  /** Runs on a virtual thread. If it throws, the response is cut off so that the client notices. */
  @FunctionalInterface
  public interface BodyWriter {
    void writeBody(OutputStream output) throws IOException, InterruptedException;
  }

  private record ProblemDetails(
      String type, String title, int status, String detail, String code) {}

  public static Reply ofJson(int status, Object value) {
    return ofContent(status, HttpHeaderValues.APPLICATION_JSON, Json.toBytes(value));
  }

  public static Reply ofContent(int status, CharSequence contentType, byte[] body) {
    return new Reply(status, contentType, body.length, body, 0, null, null, null);
  }

  /** Returns the head of a 200 response whose body is sent from a buffer. */
  static Reply ofHead(CharSequence contentType, int contentLength) {
    return new Reply(200, contentType, contentLength, NO_BODY, 0, null, null, null);
  }

  public static Reply ofStream(CharSequence contentType, BodyWriter writer) {
    return new Reply(200, contentType, -1, NO_BODY, 0, null, null, writer);
  }

  /** {@code mediaType} is null if it is unknown, which omits Content-Type. */
  static Reply ofRecord(long version, int size, byte[] body, @Nullable MediaType mediaType) {
    CharSequence contentType = mediaType == null ? null : ContentTypes.formatHeader(mediaType);
    return new Reply(200, contentType, size, body, version, null, null, null);
  }

  static Reply ofVersion(int status, long version) {
    return new Reply(status, null, status == 304 ? -1 : 0, NO_BODY, version, null, null, null);
  }

  static Reply ofProblem(Problem problem) {
    return PROBLEM_REPLIES.get(problem.ordinal());
  }

  static Reply ofProblem(Problem problem, String detail) {
    int status = problem.getStatus();
    String title = HttpResponseStatus.valueOf(status).reasonPhrase();
    String code = problem.getCode();
    byte[] body =
        Json.toBytes(
            new ProblemDetails("urn:vadelma:problem:" + code, title, status, detail, code));
    return new Reply(status, PROBLEM_TYPE, body.length, body, 0, problem, null, null);
  }

  static Reply ofWrongMethod(String allowedMethods) {
    Reply base = ofProblem(Problem.METHOD_NOT_ALLOWED);
    return new Reply(
        base.status,
        PROBLEM_TYPE,
        base.body.length,
        base.body,
        0,
        base.problem,
        allowedMethods,
        null);
  }

  Reply withContent(CharSequence newContentType, byte[] newBody) {
    return new Reply(
        status, newContentType, newBody.length, newBody, version, problem, allowedMethods, null);
  }

  void addHeaders(BiConsumer<AsciiString, CharSequence> headers) {
    boolean isRecord = status == 200 && version != 0;
    if (contentType != null) {
      headers.accept(HttpHeaderNames.CONTENT_TYPE, contentType);
      if (isRecord) {
        ContentTypes.addSandboxHeaders(contentType, headers);
      }
    }
    if (contentType != null || isRecord) {
      headers.accept(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    }
    if (contentLength >= 0) {
      headers.accept(HttpHeaderNames.CONTENT_LENGTH, Long.toString(contentLength));
    }
    if (version != 0) {
      headers.accept(HttpHeaderNames.ETAG, EntityTags.formatTag(version));
    }
    if (allowedMethods != null) {
      headers.accept(HttpHeaderNames.ALLOW, allowedMethods);
    }
    if (status == 401) {
      headers.accept(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (problem == Problem.UNSUPPORTED_ENCODING) {
      headers.accept(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
    } else if (status == 429 || status == 503) {
      headers.accept(HttpHeaderNames.RETRY_AFTER, "1");
    }
  }
}
