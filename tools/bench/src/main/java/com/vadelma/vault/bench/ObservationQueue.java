package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Observation;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Supplies conditional stores with the results of fetches. Thread-safe.
 *
 * <p>A fetch is selected when it is sent. Selecting by the time of its answer would favor large and
 * uncached records, which finish last, and replacing those more often shrinks the dataset.
 */
final class ObservationQueue {
  private static final int MAX_LENGTH = 16;

  /**
   * One poll in this many requests no fetch. That drains the surplus of a stall, whose age would
   * raise the rate of conflicts, and leaves as many polls without an observation.
   */
  private static final int DRAIN_INTERVAL = 64;

  private final Queue<Observation> observations = new ArrayDeque<>();
  private int requestedCount;
  private long pollCount;

  /** Returns whether the fetch that is sent next must pass its result to {@link #addResult}. */
  synchronized boolean selectFetch() {
    boolean selected = requestedCount > 0;
    requestedCount -= selected ? 1 : 0;
    return selected;
  }

  /** {@code observation} is null if the fetch failed or found no record. */
  synchronized void addResult(@Nullable Observation observation) {
    if (observation == null) {
      requestFetch();
    } else if (observations.size() < MAX_LENGTH) {
      observations.add(observation);
    }
  }

  /** Returns the oldest observation, if there is one, and requests another. */
  synchronized @Nullable Observation pollObservation() {
    if (++pollCount % DRAIN_INTERVAL != 0) {
      requestFetch();
    }
    return observations.poll();
  }

  private void requestFetch() {
    requestedCount = Math.min(requestedCount + 1, MAX_LENGTH);
  }
}
