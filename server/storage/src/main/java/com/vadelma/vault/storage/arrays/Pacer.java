package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.storage.nodes.NodeTable;
import java.util.function.LongSupplier;

/** Spreads the chunks of one transfer evenly over time. Each chunk is sent in a task of its own. */
final class Pacer {
  private static final double NANOS_PER_SECOND = 1e9;

  private final NodeTable table;
  private final LongSupplier chunkSender;
  private final Runnable onChunkSent;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long lastSendNanos;
  private long lastChunkBytes;
  private boolean isScheduled;

  /** Identifies the only timer that may still send. */
  private long timerSequence;

  /** {@code chunkSender} sends one chunk and returns its size. */
  Pacer(NodeTable table, LongSupplier chunkSender, Runnable onChunkSent) {
    this.table = table;
    this.chunkSender = chunkSender;
    this.onChunkSent = onChunkSent;
    lastSendNanos = table.nanoTime();
  }

  void setBytesPerSecond(double rate) {
    if (!(rate > 0)) {
      throw new IllegalArgumentException("bytesPerSecond is " + rate + ", and must be positive");
    }
    boolean hasChanged = rate != bytesPerSecond;
    bytesPerSecond = rate;
    if (hasChanged && isScheduled) {
      cancelChunk();
      scheduleChunk();
    }
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Schedules one chunk, unless one is scheduled already. */
  void scheduleChunk() {
    if (isScheduled) {
      return;
    }
    isScheduled = true;
    long sequence = timerSequence;
    long intervalNanos = (long) ((double) lastChunkBytes * NANOS_PER_SECOND / bytesPerSecond);
    table.schedule(
        intervalNanos - (table.nanoTime() - lastSendNanos),
        () -> {
          if (sequence == timerSequence) {
            isScheduled = false;
            lastSendNanos = table.nanoTime();
            lastChunkBytes = chunkSender.getAsLong();
            onChunkSent.run();
          }
        });
  }

  void cancelChunk() {
    timerSequence++;
    isScheduled = false;
  }
}
