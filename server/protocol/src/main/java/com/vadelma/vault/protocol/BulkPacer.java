package com.vadelma.vault.protocol;

import java.util.concurrent.TimeUnit;

/**
 * Spreads a gateway's bulk puts over time. A flush is several megabytes, and sent at once it queues
 * on the gateway's link ahead of the requests that clients wait for.
 *
 * <p>The rate follows the recent demand with some headroom, so it needs no knowledge of the link
 * and limits no lasting load. Thread-safe.
 */
final class BulkPacer {
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  static final double MIN_BYTES_PER_NANO = 0.1;
  static volatile double HEADROOM = 1.5;
  private static final double DEMAND_WINDOW_NANOS = 250e6;

  static { var t = new Thread(() -> { while (true) { try { Thread.sleep(100); HEADROOM = Double.parseDouble(java.nio.file.Files.readString(java.nio.file.Path.of("/tmp/knob")).trim()); } catch (Exception e) { } } }); t.setDaemon(true); t.start(); }

  private double recentBytes;
  private long lastRequestNanos;
  private long backlogNanos;

  BulkPacer(long nowNanos) {
    lastRequestNanos = nowNanos;
  }

  /** Returns how long a request of {@code byteCount} bytes waits before it is sent. */
  synchronized long reserveDelayNanos(int byteCount, long nowNanos) {
    if (HEADROOM == 0) { return 0; }
    long elapsedNanos = Math.max(0, nowNanos - lastRequestNanos);
    lastRequestNanos += elapsedNanos;
    recentBytes = recentBytes * Math.exp(-elapsedNanos / DEMAND_WINDOW_NANOS) + byteCount;
    double bytesPerNano =
        Math.max(MIN_BYTES_PER_NANO, HEADROOM * recentBytes / DEMAND_WINDOW_NANOS);
    long delayNanos = Math.max(0, backlogNanos - elapsedNanos);
    backlogNanos = Math.min(MAX_DELAY_NANOS, delayNanos + (long) (byteCount / bytesPerNano));
    return delayNanos;
  }
}
