package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import com.vadelma.vault.bench.CheckedOperations.Observation;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The operation mix of the hospital and uniform workloads. A conditional store is the second half
 * of a read-modify-write: it names the record and ETag of this thread's latest fetch.
 */
public final class MixedTraffic implements Traffic {
  public static final double FETCH_SHARE = 0.76;
  public static final double DELETE_SHARE = 0.01;
  public static final double CONDITIONAL_STORE_SHARE = 0.23 / 5;

  private final CheckedOperations operations;
  private final KeyChooser keys;
  private final boolean conditional;
  private final Queue<Integer> deletedIndexes;
  private final Queue<Integer> deferredIndexes;
  private final AtomicReference<@Nullable Observation> latestFetch = new AtomicReference<>();

  /**
   * Both queues are shared by all threads.
   *
   * @param deletedIndexes the records to be created again by the next stores
   * @param deferredIndexes receives those whose creation failed. Trying them again would direct
   *     ever more of the stores at one overloaded shard.
   */
  MixedTraffic(
      CheckedOperations operations,
      KeyChooser keys,
      boolean conditional,
      Queue<Integer> deletedIndexes,
      Queue<Integer> deferredIndexes) {
    this.operations = operations;
    this.keys = keys;
    this.conditional = conditional;
    this.deletedIndexes = deletedIndexes;
    this.deferredIndexes = deferredIndexes;
  }

  @Override
  public CompletableFuture<?> sendOperation(Arrival arrival) {
    double draw = arrival.random().nextDouble();
    int recordIndex = keys.drawIndex(arrival.intendedNanos());
    if (draw < FETCH_SHARE) {
      return operations
          .fetchRecord(arrival, recordIndex)
          .thenAccept(
              result -> {
                if (result.observation() != null) {
                  latestFetch.set(result.observation());
                }
              });
    }
    if (draw < FETCH_SHARE + DELETE_SHARE) {
      return operations
          .deleteRecord(arrival, recordIndex)
          .thenAccept(
              outcome -> enqueueIf(outcome != WriteState.REFUSED, deletedIndexes, recordIndex));
    }
    if (conditional && draw < FETCH_SHARE + DELETE_SHARE + CONDITIONAL_STORE_SHARE) {
      Observation seen = latestFetch.getAndSet(null);
      if (seen != null) {
        return operations.replaceRecord(arrival, seen);
      }
    }
    Integer deletedIndex = deletedIndexes.poll();
    if (deletedIndex != null) {
      return operations
          .storeRecord(arrival, deletedIndex)
          .thenAccept(
              outcome -> enqueueIf(outcome != WriteState.APPLIED, deferredIndexes, deletedIndex));
    }
    return operations.storeRecord(arrival, recordIndex);
  }

  private static void enqueueIf(boolean possiblyAbsent, Queue<Integer> queue, int recordIndex) {
    if (possiblyAbsent) {
      queue.add(recordIndex);
    }
  }
}
