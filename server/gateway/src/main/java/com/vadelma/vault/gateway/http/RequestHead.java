package com.vadelma.vault.gateway.http;

import com.vadelma.vault.network.IdChecksum;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The request line and the headers that the API uses. Repeated headers are joined by commas. */
final class RequestHead {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final AsciiString ID_CHECKSUM = AsciiString.cached(IdChecksum.HEADER_NAME);
  private static final AsciiString AUTHORITY = AsciiString.cached(":authority");
  private static final AsciiString END_USER = AsciiString.cached("vadelma-end-user");
  private static final AsciiString TOKEN_SEED = AsciiString.cached(Route.TOKEN_SEED_HEADER);
  private static final AsciiString CREDENTIAL_ID = AsciiString.cached(Route.CREDENTIAL_ID_HEADER);
  private static final AsciiString EXPECTED_VERSION =
      AsciiString.cached(Route.EXPECTED_VERSION_HEADER);
  private static final List<AsciiString> PROXY_HEADERS =
      List.of(
          HttpHeaderNames.VIA,
          AsciiString.cached("forwarded"),
          AsciiString.cached("x-forwarded-for"),
          AsciiString.cached("x-real-ip"));
  private static final Pattern REQUEST_ID_PATTERN = Pattern.compile("[A-Za-z0-9-]{1,64}");

  final String method;
  final String target;

  /** The length of the body, or -1 if it is not known in advance. */
  final long contentLength;

  @Nullable String authorization;
  @Nullable String ifMatch;
  @Nullable String ifNoneMatch;
  @Nullable String idempotencyKey;
  @Nullable String contentType;
  @Nullable String accept;

  /** The Host header, or the pseudo-header of HTTP/2 that precedes it. */
  @Nullable String authority;

  @Nullable String idChecksum;
  @Nullable String endUser;
  @Nullable String tokenSeed;
  @Nullable String credentialId;
  @Nullable String expectedVersion;
  @Nullable String origin;
  String peerAddress = "";
  boolean expectsContinue;

  /** Whether a header names a proxy, or the request uses HTTP/1.0, as nginx does by default. */
  boolean isProxied;

  boolean isHttp2;

  /** Set at the admission of a request that stores one record. */
  boolean storesRecord;

  /** Set at the admission of a request that honours If-None-Exist. */
  boolean isConditionalCreate;

  private final boolean hasRepeatableMethod;

  /** The length of the target and of all header values. */
  int byteCount;

  Map<CheckedHeader, String> checkedHeaders = Map.of();

  RequestHead(
      String method,
      String target,
      long contentLength,
      Iterator<Map.Entry<CharSequence, CharSequence>> headers) {
    this.target = target;
    this.contentLength = contentLength;
    hasRepeatableMethod = method.equals("PUT") || method.equals("DELETE");
    byteCount = target.length();
    while (headers.hasNext()) {
      Map.Entry<CharSequence, CharSequence> header = headers.next();
      byteCount += header.getValue().length();
      // Trims the value, which only the HTTP/1.1 decoder does by itself.
      readHeader(header.getKey(), header.getValue().toString().trim());
    }
    this.method =
        resolveMethod(method, target, checkedHeaders.getOrDefault(CheckedHeader.METHOD, ""));
  }

  private static String resolveMethod(String method, String target, String override) {
    return method.equals("POST")
            && (override.equals("PUT") || override.equals("DELETE"))
            && !target.startsWith("/v1/admin/")
        ? override
        : method;
  }

  /** Returns the Vadelma-Request-Id header, or null if it is absent or invalid. */
  @Nullable String findRequestId() {
    String requestId = checkedHeaders.get(CheckedHeader.REQUEST_ID);
    return requestId != null && REQUEST_ID_PATTERN.matcher(requestId).matches() ? requestId : null;
  }

  private void readHeader(CharSequence name, CharSequence value) {
    if (HttpHeaderNames.AUTHORIZATION.contentEqualsIgnoreCase(name)) {
      authorization = joinValues(authorization, value);
    } else if (HttpHeaderNames.IF_MATCH.contentEqualsIgnoreCase(name)) {
      ifMatch = joinValues(ifMatch, value);
    } else if (HttpHeaderNames.IF_NONE_MATCH.contentEqualsIgnoreCase(name)) {
      ifNoneMatch = joinValues(ifNoneMatch, value);
    } else if (IDEMPOTENCY_KEY.contentEqualsIgnoreCase(name)) {
      idempotencyKey = joinValues(idempotencyKey, value);
    } else if (HttpHeaderNames.CONTENT_TYPE.contentEqualsIgnoreCase(name)) {
      contentType = joinValues(contentType, value);
    } else if (HttpHeaderNames.HOST.contentEqualsIgnoreCase(name)
        || AUTHORITY.contentEqualsIgnoreCase(name)) {
      authority = authority == null ? value.toString() : authority;
    } else if (HttpHeaderNames.ACCEPT.contentEqualsIgnoreCase(name)) {
      accept = joinValues(accept, value);
    } else if (ID_CHECKSUM.contentEqualsIgnoreCase(name)) {
      idChecksum = joinValues(idChecksum, value);
    } else if (END_USER.contentEqualsIgnoreCase(name)) {
      endUser = joinValues(endUser, value);
    } else if (TOKEN_SEED.contentEqualsIgnoreCase(name)) {
      tokenSeed = joinValues(tokenSeed, value);
    } else if (CREDENTIAL_ID.contentEqualsIgnoreCase(name)) {
      credentialId = joinValues(credentialId, value);
    } else if (EXPECTED_VERSION.contentEqualsIgnoreCase(name)) {
      expectedVersion = joinValues(expectedVersion, value);
    } else if (HttpHeaderNames.ORIGIN.contentEqualsIgnoreCase(name)) {
      origin = joinValues(origin, value);
    } else if (HttpHeaderNames.EXPECT.contentEqualsIgnoreCase(name)
        && HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(value)) {
      expectsContinue = true;
    } else if (isProxyHeader(name)) {
      isProxied = true;
    } else {
      readCheckedHeader(name, value);
    }
  }

  private static boolean isProxyHeader(CharSequence name) {
    for (AsciiString header : PROXY_HEADERS) {
      if (header.contentEqualsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a proxy may have sent this write to another gateway before. */
  boolean mayBeProxyRetry() {
    return isProxied && hasRepeatableMethod;
  }

  private void readCheckedHeader(CharSequence name, CharSequence value) {
    CheckedHeader header = CheckedHeader.findHeader(name);
    if (header != null) {
      if (checkedHeaders.isEmpty()) {
        checkedHeaders = new EnumMap<>(CheckedHeader.class);
      }
      checkedHeaders.put(header, joinValues(checkedHeaders.get(header), value));
    }
  }

  /** Returns the target without its query. */
  String getPath() {
    int queryIndex = target.indexOf('?');
    return queryIndex < 0 ? target : target.substring(0, queryIndex);
  }

  /** Returns the target's query, which may be empty. */
  String getQuery() {
    return target.substring(Math.min(getPath().length() + 1, target.length()));
  }

  boolean isRead() {
    return method.equals("GET") || method.equals("HEAD");
  }

  boolean allowsBody() {
    return method.equals("PUT") || method.equals("POST");
  }

  private static String joinValues(@Nullable String earlier, CharSequence value) {
    return earlier == null ? value.toString() : earlier + "," + value;
  }
}
