package com.vadelma.vault.client;

import com.vadelma.vault.network.ApiHeaders;
import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives the attempts of one store or delete their wire format. Each is a POST, because a proxy may
 * repeat a PUT or DELETE and pass on only the last gateway's refusal. All attempts of a keyed write
 * carry one start time, by which gateways refuse those that arrive after the key may have expired.
 */
final class WriteEncoder {
  private final ClusterTimeEstimator clusterTime;
  private final IntFunction<Duration> lifetimeByBodyBytes;
  private @Nullable String startTime;
  private boolean isPostUnsupported;

  WriteEncoder(ClusterTimeEstimator clusterTime, IntFunction<Duration> lifetimeByBodyBytes) {
    this.lifetimeByBodyBytes = lifetimeByBodyBytes;
    this.clusterTime = clusterTime;
  }

  /**
   * Returns the request to send. The start time is fixed once an earlier attempt {@code
   * mayHaveTakenEffect}.
   */
  ApiRequest encodeRequest(ApiRequest request, boolean mayHaveTakenEffect) {
    if (!isRecordWrite(request) || !clusterTime.hasSample()) {
      return request;
    }
    ApiRequest encoded = request;
    if (request.hasHeader("idempotency-key") && !request.hasHeader(ApiHeaders.START_TIME)) {
      if (startTime == null || !mayHaveTakenEffect) {
        // An earlier start time makes the write expire earlier.
        long lifetimeMillis = lifetimeByBodyBytes.apply(request.body().length).toMillis();
        startTime = clusterTime.estimateTime(lifetimeMillis - ApiHeaders.MAX_WRITE_AGE_MILLIS);
      }
      if (startTime != null) {
        encoded = request.withHeader(ApiHeaders.START_TIME, startTime);
      }
    }
    if (isPostUnsupported) {
      return encoded;
    }
    return new ApiRequest(
            "POST", encoded.path(), encoded.headers(), encoded.body(), encoded.recordId())
        .withHeader(ApiHeaders.METHOD, request.method());
  }

  static boolean isRecordWrite(ApiRequest request) {
    return (request.method().equals("PUT") || request.method().equals("DELETE"))
        && request.isForRecord();
  }

  /**
   * Returns whether {@code response} is the refusal of a POST by a gateway before release 0.4.0.
   * Further attempts then use the plain method.
   */
  boolean tryDisablePost(ApiRequest sentRequest, ApiResponse response) {
    if (isPostUnsupported
        || response.getStatus() != 405
        || !sentRequest.hasHeader(ApiHeaders.METHOD)
        || !response.isFromGateway(sentRequest)) {
      return false;
    }
    isPostUnsupported = true;
    return true;
  }
}
