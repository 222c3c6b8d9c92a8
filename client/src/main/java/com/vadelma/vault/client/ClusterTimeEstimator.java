package com.vadelma.vault.client;

import com.vadelma.vault.network.ApiHeaders;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the gateways' clock from the latest response that carried it. A wrong estimate, as
 * after this machine was frozen, makes gateways refuse a write. Thread-safe.
 */
final class ClusterTimeEstimator {
  private static final Pattern TIME_PATTERN = Pattern.compile("(.+-)([0-9]{1,18})");

  private record Sample(String time, long receivedNanos) {}

  private volatile @Nullable Sample latestSample;
  private volatile boolean isInitialized;

  /** Returns whether a response has shown the time, or that its gateway has no such clock. */
  boolean isInitialized() {
    return isInitialized;
  }

  void recordResponse(ApiResponse response) {
    String time = response.getHeader(ApiHeaders.CLUSTER_TIME);
    if (time != null) {
      latestSample = new Sample(time, System.nanoTime());
    }
    if (!isInitialized && (time != null || response.getStatus() / 100 == 2)) {
      isInitialized = true;
    }
  }

  /** Returns whether a gateway has sent its time, as all do from release 0.4.0 on. */
  boolean hasSample() {
    return latestSample != null;
  }

  @Nullable String estimateTime(long offsetMillis) {
    Sample sample = latestSample;
    if (sample == null) {
      return null;
    }
    Matcher matcher = TIME_PATTERN.matcher(sample.time());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sample.receivedNanos());
    return matcher.matches()
        ? matcher.group(1) + (Long.parseLong(matcher.group(2)) + elapsedMillis + offsetMillis)
        : null;
  }
}
