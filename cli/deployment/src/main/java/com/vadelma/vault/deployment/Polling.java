package com.vadelma.vault.deployment;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition that sends no notification. */
public final class Polling {
  private static final long MAX_INTERVAL_MILLIS = 100;

  /** A check that may do I/O. */
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long intervalMillis = 2;
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      try {
        Thread.sleep(intervalMillis);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while polling");
      }
      intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
    }
    return true;
  }
}
