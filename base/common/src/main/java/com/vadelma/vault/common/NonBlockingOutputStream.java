package com.vadelma.vault.common;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Copies bytes to a target on a thread of its own. While its buffer is full, it drops writes, and
 * afterwards tells the target how much is missing. Thread-safe.
 */
final class NonBlockingOutputStream extends OutputStream {
  private final PrintStream target;
  private final int capacityBytes;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long droppedByteCount;
  private boolean isCopying;

  private NonBlockingOutputStream(PrintStream target, int capacityBytes) {
    this.target = target;
    this.capacityBytes = capacityBytes;
  }

  static NonBlockingOutputStream openStream(PrintStream target, int capacityBytes) {
    var stream = new NonBlockingOutputStream(target, capacityBytes);
    Thread.ofPlatform().daemon().name("node-log").start(stream::runLoop);
    return stream;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedByteCount > 0 || length > capacityBytes - buffer.size()) {
      droppedByteCount += length;
    } else {
      buffer.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits until the target has all buffered bytes, for at most {@code timeout}. */
  synchronized void awaitCopy(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while ((isCopying || hasOutput()) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private boolean hasOutput() {
    return buffer.size() > 0 || droppedByteCount > 0;
  }

  private void runLoop() {
    try {
      while (true) {
        copyBuffer();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void copyBuffer() throws InterruptedException {
    byte[] bytes;
    long missingByteCount;
    synchronized (this) {
      isCopying = false;
      notifyAll();
      while (!hasOutput()) {
        wait();
      }
      isCopying = true;
      bytes = buffer.toByteArray();
      buffer.reset();
      missingByteCount = droppedByteCount;
      droppedByteCount = 0;
    }
    target.write(bytes, 0, bytes.length);
    if (missingByteCount > 0) {
      target.println(
          "\nWARN " + missingByteCount + " bytes of this log were dropped while it was blocked");
    }
    target.flush();
  }
}
