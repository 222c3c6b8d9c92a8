package com.vadelma.vault.client;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One attempt: a request and the response received so far. Confined to one event loop. */
final class Exchange {
  private static final int MAX_RESPONSE_BYTES = 4 * RecordLimits.MAX_BODY_BYTES;

  /** Gateways move a large record a few fragments per round, so its time grows with its size. */
  private static final int BYTES_PER_TIMEOUT = 2 << 20;

  /** A response that grew by this much within a timeout gets another timeout. */
  private static final int MIN_PROGRESS_BYTES = 32 << 10;

  final ApiRequest request;

  /** The attempt may take this multiple of the configured attempt timeout. */
  final int timeoutFactor;

  final CompletableFuture<ApiResponse> result = new CompletableFuture<>();

  /** Aborts the transfer. Null until the request is handed to a connection. */
  @Nullable Runnable abortAction;

  /** Whether the attempt should fail now, ahead of its timeout, if its gateway is silent. */
  BooleanSupplier mayAbort = () -> false;

  @Nullable Future<?> timer;
  boolean timedOut;

  private int status;
  private Function<String, @Nullable CharSequence> headers = name -> null;
  private byte[] body = {};
  private int bodyLength;
  private int polledBodyLength;

  Exchange(ApiRequest request, int expectedResponseBytes) {
    this.request = request.withNewRequestId();
    timeoutFactor = computeTimeoutFactor(request.body().length + expectedResponseBytes);
  }

  static int computeTimeoutFactor(int byteCount) {
    return 1 + byteCount / BYTES_PER_TIMEOUT;
  }

  /** Throws IllegalStateException if the headers are those of another request's response. */
  void receiveHeaders(int responseStatus, Function<String, @Nullable CharSequence> lookup) {
    if (!request.matchesResponse(lookup)) {
      throw new IllegalStateException(ApiRequest.MISMATCH_MESSAGE);
    }
    status = responseStatus;
    headers = lookup;
  }

  void receiveContent(ByteBuf content) {
    int newLength = bodyLength + content.readableBytes();
    if (newLength > MAX_RESPONSE_BYTES) {
      throw new IllegalStateException("response is larger than " + MAX_RESPONSE_BYTES + " bytes");
    }
    if (newLength > body.length) {
      body = Arrays.copyOf(body, Math.max(newLength, 2 * body.length));
    }
    content.getBytes(content.readerIndex(), body, bodyLength, content.readableBytes());
    bodyLength = newLength;
  }

  /** Returns whether the response has grown by {@link #MIN_PROGRESS_BYTES} since the last call. */
  boolean pollDownloadProgress() {
    boolean hasProgress = bodyLength - polledBodyLength >= MIN_PROGRESS_BYTES;
    polledBodyLength = bodyLength;
    return hasProgress;
  }

  /** Returns whether the response may have a body, which its Content-Length then describes. */
  boolean expectsBody() {
    return !request.method().equals("HEAD") && status != 204 && status != 304;
  }

  /** Completes the attempt with the response, or fails it if that is incomplete. */
  void completeAttempt() {
    CharSequence contentLength = headers.apply("content-length");
    if (status == 0
        || (expectsBody()
            && contentLength != null
            && Long.parseLong(contentLength.toString()) != bodyLength)) {
      failAttempt("the response is incomplete after " + bodyLength + " bytes of its body");
      return;
    }
    byte[] exactBody = bodyLength == body.length ? body : Arrays.copyOf(body, bodyLength);
    result.complete(new ApiResponse(status, headers, exactBody));
  }

  /** Fails the attempt. Its outcome is unknown if a write may have left this process. */
  void failAttempt(String message) {
    result.completeExceptionally(
        abortAction == null || request.isReadOnly()
            ? new RefusedException(VaultException.NO_RESPONSE, message)
            : new OutcomeUnknownException(VaultException.NO_RESPONSE, message));
  }
}
