package com.vadelma.vault.consensus.comparison;

/**
 * The highest latency of a probe of which one runs at a time. A probe that has not finished counts
 * with its age, so a hang shows before any timeout. Thread-safe.
 */
public final class ProbeTimer {
  private boolean isRunning;
  private long startNanos;
  private long lastNanos;

  /** Negative if no probe has finished since the last poll. */
  private long maxNanos = -1;

  public synchronized void startProbe(long nowNanos) {
    isRunning = true;
    startNanos = nowNanos;
  }

  public synchronized void finishProbe(long nowNanos) {
    if (isRunning) {
      isRunning = false;
      lastNanos = nowNanos - startNanos;
      maxNanos = Math.max(maxNanos, lastNanos);
    }
  }

  public synchronized boolean isRunning() {
    return isRunning;
  }

  /** Returns the highest latency since the last call, or the last one if no probe has finished. */
  public synchronized long pollMaxNanos(long nowNanos) {
    long finishedNanos = maxNanos < 0 ? lastNanos : maxNanos;
    maxNanos = -1;
    return Math.max(finishedNanos, isRunning ? nowNanos - startNanos : 0);
  }
}
