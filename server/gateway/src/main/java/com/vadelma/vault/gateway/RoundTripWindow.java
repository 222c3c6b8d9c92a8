package com.vadelma.vault.gateway;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The lasting round trip time to one provider: the least of the last 10 s in which it replied.
 * Handshakes, pauses, slow nodes and bursts of traffic do not raise it. Not thread-safe.
 */
final class RoundTripWindow {
  private static final int INTERVAL_COUNT = 10;

  /** The least round trip of each second with a reply. An unused element is 0. */
  private final long[] minimaNanos = new long[INTERVAL_COUNT];

  private int index;
  private long currentSecond = -1;

  void recordRoundTrip(long second, long roundTripNanos) {
    if (second != currentSecond) {
      currentSecond = second;
      index = (index + 1) % INTERVAL_COUNT;
      minimaNanos[index] = roundTripNanos;
    }
    minimaNanos[index] = Math.min(minimaNanos[index], roundTripNanos);
  }

  /** Rounds up, and returns 0 until the window is full. */
  long getRoundTripMillis() {
    return Math.ceilDiv(
        Arrays.stream(minimaNanos).min().orElseThrow(), TimeUnit.MILLISECONDS.toNanos(1));
  }
}
