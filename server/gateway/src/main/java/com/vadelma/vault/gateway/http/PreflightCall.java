package com.vadelma.vault.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;

/** Answers the request with which a browser asks whether a page may call the API. */
final class PreflightCall extends ApiCall {
  /** The wildcard does not cover Authorization. No cookie is accepted, so it covers all others. */
  private static final String ALLOWED_HEADERS = "Authorization, *";

  private static final String MAX_AGE_SECONDS = "600";

  PreflightCall(LoopContext context, RequestHead head) {
    super(context, head);
  }

  @Override
  boolean isPublic() {
    return true;
  }

  @Override
  void admitRequest() {
    if (findAllowedOrigin() == null) {
      throw new ProblemException(
          Problem.FORBIDDEN,
          "No issuer has this Origin in cors_origins, or the path is administrative.");
    }
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    exchange.sendReply(Reply.NO_CONTENT);
  }

  @Override
  void addHeaders(Reply reply, BiConsumer<AsciiString, CharSequence> headers) {
    super.addHeaders(reply, headers);
    if (reply.problem() == null) {
      headers.accept(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, PUT, POST, DELETE");
      headers.accept(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, ALLOWED_HEADERS);
      headers.accept(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, MAX_AGE_SECONDS);
    }
  }

  @Override
  void recordReply(Reply reply) {}
}
