package com.vadelma.vault.gateway.routing;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The timeout of one call. It grows with the request, and with the large responses that arrive on
 * the call's link meanwhile, because its own response waits behind them. Thread-safe.
 */
final class CallTimeout {
  private static final long BASE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / 250_000;

  /** Allows for a pull of the documents before the call's own response. */
  private static final long MAX_RESPONSE_BYTES = 2L * Link.MAX_MESSAGE_BYTES;

  private final long startNanos = System.nanoTime();
  private final int requestBytes;
  private volatile LongSupplier responseBytes = () -> 0;

  CallTimeout(int requestBytes) {
    this.requestBytes = requestBytes;
  }

  /** Returns {@code link}, on which the call is sent. */
  @Nullable OutboundLink observeLink(@Nullable OutboundLink link) {
    if (link != null) {
      long initialBytes = link.getReceivedCallBytes();
      responseBytes = () -> link.getReceivedCallBytes() - initialBytes;
    }
    return link;
  }

  /** Returns {@code response}, which fails with {@link TimeoutException} at the timeout. */
  CompletableFuture<byte[]> limitResponse(CompletableFuture<byte[]> response) {
    long byteCount = requestBytes + Math.min(responseBytes.getAsLong(), MAX_RESPONSE_BYTES);
    long remainingNanos =
        BASE_NANOS + byteCount * NANOS_PER_BYTE - (System.nanoTime() - startNanos);
    if (remainingNanos <= 0) {
      response.completeExceptionally(new TimeoutException());
    } else if (!response.isDone()) {
      response
          .copy()
          .orTimeout(remainingNanos, TimeUnit.NANOSECONDS)
          .whenComplete((_, _) -> limitResponse(response));
    }
    return response;
  }
}
