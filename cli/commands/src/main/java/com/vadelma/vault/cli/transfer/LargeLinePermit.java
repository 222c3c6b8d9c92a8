package com.vadelma.vault.cli.transfer;

import java.util.concurrent.Semaphore;

/** One worker's permit to hold a line of over {@link LineReader#LARGE_LINE_BYTES} in memory. */
final class LargeLinePermit implements AutoCloseable {
  /** The heap for the largest line with its parsed, decoded and formatted copies. */
  private static final long HEAP_BYTES_PER_LINE = 384L << 20;

  private final Semaphore permits;
  private boolean isHeld;

  LargeLinePermit(Semaphore permits) {
    this.permits = permits;
  }

  /** Returns as many permits as this JVM's heap allows, and at least one. */
  static Semaphore createSemaphore() {
    return new Semaphore(
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LINE, 1, 256), true);
  }

  void acquirePermit() {
    if (!isHeld) {
      permits.acquireUninterruptibly();
      isHeld = true;
    }
  }

  @Override
  public void close() {
    if (isHeld) {
      isHeld = false;
      permits.release();
    }
  }
}
