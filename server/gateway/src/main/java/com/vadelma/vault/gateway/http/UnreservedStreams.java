package com.vadelma.vault.gateway.http;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the open HTTP/2 streams of one event loop that have a valid token but no reservation in
 * the memory budget, such as refusals that their client does not read. Confined to that loop.
 */
final class UnreservedStreams {
  private static final int MAX_BYTES = 16 << 20;
  private static final int STREAM_OVERHEAD_BYTES = 1 << 10;

  private final SequencedMap<Responder, Integer> byteCounts = new LinkedHashMap<>();
  private int totalBytes;

  /** Does nothing if {@code stream} is counted already. */
  void addStream(Responder stream, int headBytes) {
    int byteCount = headBytes + STREAM_OVERHEAD_BYTES;
    if (byteCounts.putIfAbsent(stream, byteCount) == null) {
      totalBytes += byteCount;
    }
  }

  void removeStream(Responder stream) {
    Integer byteCount = byteCounts.remove(stream);
    if (byteCount != null) {
      totalBytes -= byteCount;
    }
  }

  /** Cancels the oldest streams until the others are within the limit. */
  void cancelExcessStreams() {
    while (totalBytes > MAX_BYTES) {
      Responder oldest = byteCounts.firstEntry().getKey();
      removeStream(oldest);
      oldest.cancelExchange(false);
    }
  }
}
