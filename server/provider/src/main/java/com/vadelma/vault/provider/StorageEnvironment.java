package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Request.Put.Stream;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Everything that a {@link StorageService} takes from outside. A task that throws must stop the
 * node. A simulation may pass one scheduler for all threads, and {@code Runnable::run} as readers.
 *
 * @param provider the node's provider, 0 to 3
 * @param incarnation random, and different at each start
 * @param writers for each stream, the thread that appends to its files and syncs them
 * @param maintenance the thread for the disk I/O of scrub, compaction and erasure
 * @param readers serves reads; recovery waits for the tasks that it submits here
 * @param bulkReaders serves the bulk reads of slots, so that they delay no round
 */
public record StorageEnvironment(
    int provider,
    long incarnation,
    StorageSettings settings,
    Disk disk,
    Map<Stream, Scheduler> writers,
    Scheduler maintenance,
    Executor readers,
    Executor bulkReaders) {
  /** Returns a value for {@code writers}, with one call of {@code factory} for each stream. */
  public static Map<Stream, Scheduler> createWriters(Function<Stream, Scheduler> factory) {
    var writers = new EnumMap<Stream, Scheduler>(Stream.class);
    for (Stream stream : Stream.values()) {
      writers.put(stream, factory.apply(stream));
    }
    return writers;
  }

  Scheduler getWriter(Stream stream) {
    return Objects.requireNonNull(writers.get(stream));
  }

  /**
   * Returns "the writer thread": that of {@link Stream#DATA}, which also deletes, lists and cleans.
   */
  Scheduler writer() {
    return getWriter(Stream.DATA);
  }
}
