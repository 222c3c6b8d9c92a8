package com.vadelma.vault.client;

import com.vadelma.vault.network.ApiHeaders;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one operation, which run one after another.
 *
 * <p>Once an attempt's outcome is unknown, a later refusal says nothing about it. Only a response
 * from the record's shard (success or 412), which the idempotency key makes the first result,
 * resolves it. A response that no gateway gave counts as a lost connection.
 */
final class RetryingCall {
  private static final Set<Integer> NO_EFFECT_STATUSES =
      Set.of(400, 401, 403, 404, 405, 408, 409, 413, 415, 422, 429, 501, 503);
  private static final ApiRequest TIME_REQUEST = ApiRequest.of("GET", "/v1/time");
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Supplies the request of each attempt. */
  @FunctionalInterface
  interface Attempts {
    ApiRequest createRequest();

    /** Returns the response whose status decides whether the call is retried. */
    default ApiResponse interpretResponse(ApiResponse response) {
      return response;
    }

    /**
     * Returns the unanswered parts of the call. The retry timeout restarts whenever they decrease.
     */
    default int countPendingParts() {
      return 1;
    }
  }

  private final Transport transport;
  private final Router router;
  private final RetryBudget budget;
  private final Attempts attempts;
  private final long retryTimeoutNanos;
  private final @Nullable String endUser;
  private final CompletableFuture<ApiResponse> result = new CompletableFuture<>();
  private final WriteEncoder writeEncoder;
  private ApiRequest request;
  private long deadlineNanos;
  private int pendingPartCount;
  private long backoffNanos = FIRST_BACKOFF_NANOS;
  private int gatewayIndex = -1;
  private int expectedResponseBytes;
  private boolean outcomeUnknown;
  private boolean wasRedirected;
  private boolean hasRequestedTime;
  private boolean hasRenewedStartTime;

  RetryingCall(
      Transport transport,
      Router router,
      RetryBudget budget,
      Attempts attempts,
      long retryTimeoutNanos,
      @Nullable String endUser) {
    this.endUser = endUser;
    this.transport = transport;
    this.router = router;
    this.budget = budget;
    this.attempts = attempts;
    writeEncoder = new WriteEncoder(transport.clusterTime, transport.writeLifetime);
    request = attempts.createRequest();
    this.retryTimeoutNanos = retryTimeoutNanos;
    pendingPartCount = attempts.countPendingParts();
    deadlineNanos = System.nanoTime() + retryTimeoutNanos;
  }

  /**
   * Returns a 2xx, 304 or, for an absent record, 404 response. Anything else is a {@link
   * VaultException}.
   */
  CompletableFuture<ApiResponse> start() {
    sendAttempt();
    return result;
  }

  private void sendAttempt() {
    gatewayIndex = router.chooseGateway(request, gatewayIndex);
    sendExchange();
  }

  /** A client's first write is preceded by a request whose response has the gateways' time. */
  private void sendExchange() {
    boolean isTimeRequest =
        !hasRequestedTime
            && !transport.clusterTime.isInitialized()
            && WriteEncoder.isRecordWrite(request);
    ApiRequest wireRequest =
        isTimeRequest
            ? TIME_REQUEST
            : writeEncoder.encodeRequest(request, outcomeUnknown).withEndUser(endUser);
    var exchange =
        new Exchange(
            transport.isBulk
                ? wireRequest.withHeader(ApiHeaders.PRIORITY, ApiHeaders.BULK_PRIORITY)
                : wireRequest,
            expectedResponseBytes);
    boolean isSentToLeader = router.findLeader(request.recordId()) == gatewayIndex;
    exchange.mayAbort = () -> hasTimeForRetry() || (isSentToLeader && isLeaderReplaced());
    transport
        .sendAttempt(gatewayIndex, exchange)
        .whenComplete(
            (response, failure) -> {
              if (exchange.timedOut && request.isReadOnly()) {
                // Gives the next attempt the timeout of the largest record, whose size may be what
                // caused this timeout.
                expectedResponseBytes = RecordLimits.MAX_BODY_BYTES;
              }
              if (response != null) {
                transport.clusterTime.recordResponse(response);
              }
              try {
                if (response == null
                    ? tryRedirect(exchange, isTimeRequest)
                    : tryContinueAttempt(exchange, isTimeRequest, response)) {
                  return;
                }
                handleAttempt(
                    response == null ? null : attempts.interpretResponse(response), failure);
              } catch (RuntimeException e) {
                outcomeUnknown = !request.isReadOnly();
                failCall(VaultException.NO_RESPONSE, "malformed response: " + e);
              }
            });
  }

  /**
   * Sends the write to the same gateway if {@code response} only told how to encode it. That is no
   * retry, and each cause counts once.
   */
  private boolean tryContinueAttempt(
      Exchange exchange, boolean isTimeRequest, ApiResponse response) {
    if (isTimeRequest && response.getStatus() >= 500 && !transport.clusterTime.isInitialized()) {
      retryOrFail(computeMinDelayNanos(response), response.getStatus(), response.describeProblem());
      return true;
    }
    if (isTimeRequest) {
      hasRequestedTime = true;
    } else if (!outcomeUnknown && !hasRenewedStartTime && isWriteExpired(response)) {
      hasRenewedStartTime = true;
    } else if (!writeEncoder.tryDisablePost(exchange.request, response)) {
      return false;
    }
    sendExchange();
    return true;
  }

  private static boolean isWriteExpired(ApiResponse response) {
    return response.getStatus() == 408 && response.hasProblemCode("write_expired");
  }

  /** Moves a request that never left this process to another gateway, once. That is no retry. */
  private boolean tryRedirect(Exchange exchange, boolean isTimeRequest) {
    if (wasRedirected
        || (exchange.abortAction != null && !isTimeRequest)
        || exchange.timedOut
        || transport.isClosed()
        || transport.gateways.get(gatewayIndex).reachable
        || transport.gateways.stream().noneMatch(gateway -> gateway.reachable)) {
      return false;
    }
    wasRedirected = true;
    sendAttempt();
    return true;
  }

  private void handleAttempt(@Nullable ApiResponse response, @Nullable Throwable failure) {
    if (response == null) {
      outcomeUnknown |= failure instanceof OutcomeUnknownException;
      String message = String.valueOf(Objects.requireNonNull(failure).getMessage());
      retryOrFail(0, VaultException.NO_RESPONSE, message);
      return;
    }
    int status = response.getStatus();
    if (!response.isFromGateway(request)) {
      outcomeUnknown |= !request.isReadOnly();
      retryOrFail(
          computeMinDelayNanos(response),
          status,
          "status %d from %s is not a gateway's answer; check the URL, and that any proxy has a route and passes Vadelma-Shard on"
              .formatted(status, transport.gateways.get(gatewayIndex).url));
      return;
    }
    if (attempts.countPendingParts() < pendingPartCount) {
      pendingPartCount = attempts.countPendingParts();
      deadlineNanos = System.nanoTime() + retryTimeoutNanos;
    }
    router.recordShard(request, response);
    boolean isAbsent = status == 404 && request.isReadOnly() && response.isFromShard();
    if (status / 100 == 2 || status == 304 || isAbsent) {
      result.complete(response);
    } else if (status == 412 && outcomeUnknown && request.path().startsWith("/v1/admin/")) {
      // No idempotency key makes this the result of the earlier attempt.
      failCall(status, response.describeProblem());
    } else if (status == 412) {
      result.completeExceptionally(new PreconditionFailedException(response.describeProblem()));
    } else {
      outcomeUnknown |= !request.isReadOnly() && !NO_EFFECT_STATUSES.contains(status);
      boolean temporary = status == 408 || status == 429 || (status >= 500 && status != 501);
      if (temporary && !(outcomeUnknown && isWriteExpired(response))) {
        retryOrFail(computeMinDelayNanos(response), status, response.describeProblem());
      } else {
        failCall(status, response.describeProblem());
      }
    }
  }

  private long computeMinDelayNanos(ApiResponse response) {
    return response.getStatus() != 429 && budget.tryAcquire(System.nanoTime())
        ? 0
        : parseRetryAfterNanos(response);
  }

  private static long parseRetryAfterNanos(ApiResponse response) {
    String seconds = response.getHeader("retry-after");
    return seconds != null && seconds.matches("[0-9]{1,6}")
        ? TimeUnit.SECONDS.toNanos(Long.parseLong(seconds))
        : 0;
  }

  private boolean isLeaderReplaced() {
    int leaderIndex = router.findLeader(request.recordId());
    return leaderIndex >= 0 && leaderIndex != gatewayIndex;
  }

  private boolean hasTimeForRetry() {
    return System.nanoTime() + MAX_BACKOFF_NANOS - deadlineNanos < 0;
  }

  /** Fails the call with {@code status} and {@code message} unless a retry can start in time. */
  private void retryOrFail(long minDelayNanos, int status, String message) {
    long delayNanos =
        minDelayNanos
            + ThreadLocalRandom.current()
                .nextLong(backoffNanos / 2, backoffNanos + minDelayNanos / 2);
    if (System.nanoTime() + delayNanos - deadlineNanos >= 0
        || transport.isClosed()
        || result.isDone()) {
      failCall(status, message);
      return;
    }
    request = attempts.createRequest();
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    // Uses the JDK's timer, because that of the I/O threads drops its tasks when the client is
    // closed.
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(
            () -> {
              // The process may have been paused during the delay.
              if (System.nanoTime() - deadlineNanos < 0) {
                sendAttempt();
              } else {
                failCall(status, message);
              }
            });
  }

  private void failCall(int status, String message) {
    result.completeExceptionally(
        outcomeUnknown
            ? new OutcomeUnknownException(status, message)
            : new RefusedException(status, message));
  }
}
