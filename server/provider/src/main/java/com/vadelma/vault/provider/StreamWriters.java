package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Request.Put.Stream;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** The {@link StreamWriter} of each stream. Thread-safe. */
final class StreamWriters {
  private final Scheduler dataThread;
  private final Map<Stream, StreamWriter> writers = new EnumMap<>(Stream.class);

  StreamWriters(StorageEnvironment environment, Catalog catalog, SegmentPool pool) {
    dataThread = environment.writer();
    for (Stream stream : Stream.values()) {
      writers.put(stream, new StreamWriter(stream, environment, catalog, pool));
    }
  }

  StreamWriter getWriter(Stream stream) {
    return Objects.requireNonNull(writers.get(stream));
  }

  /**
   * Runs {@code task} on {@link StorageEnvironment#writer} after the earlier appends of all
   * streams. The tasks of one calling thread run in order.
   */
  void executeAfterAppends(Runnable task) {
    var remainingCount = new AtomicInteger(writers.size());
    for (StreamWriter writer : writers.values()) {
      writer.runAfterAppends(
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              dataThread.execute(task);
            }
          });
    }
  }

  /** Has each writer seal its segment if that holds bytes that died before {@code nanos}. */
  void sealIfGarbageBefore(long nanos) {
    writers.values().forEach(writer -> writer.sealIfGarbageBefore(nanos));
  }
}
