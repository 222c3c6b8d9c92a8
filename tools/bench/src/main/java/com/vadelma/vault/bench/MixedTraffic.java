package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import com.vadelma.vault.bench.CheckedOperations.Observation;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The operation mix of the hospital and uniform workloads. A conditional store is the second half
 * of a read-modify-write: it names the record and ETag of one of this thread's recent fetches.
 */
public final class MixedTraffic implements Traffic {
  public static final double FETCH_SHARE = 0.76;
  public static final double DELETE_SHARE = 0.01;
  public static final double CONDITIONAL_STORE_SHARE = 0.23 / 5;

  private static final int RETAINED_DELETE_INTERVAL = 32;

  private final CheckedOperations operations;
  private final KeyChooser keys;
  private final boolean conditional;
  private final Queue<Integer> deletedIndexes;
  private final ObservationQueue observations = new ObservationQueue();

  /**
   * {@code deletedIndexes}, shared by all threads, has the records that the next stores create
   * again. A failed creation is left to the restore phase, because repeating it would direct ever
   * more of the stores at one overloaded shard.
   */
  MixedTraffic(
      CheckedOperations operations,
      KeyChooser keys,
      boolean conditional,
      Queue<Integer> deletedIndexes) {
    this.operations = operations;
    this.keys = keys;
    this.conditional = conditional;
    this.deletedIndexes = deletedIndexes;
  }

  /**
   * Returns whether a record stays deleted until a store draws it, so that a read-back has deletes
   * to check. About one in 23 of these records is absent at any time.
   */
  static boolean isDeleteRetained(int recordIndex) {
    return recordIndex % RETAINED_DELETE_INTERVAL == RETAINED_DELETE_INTERVAL - 1;
  }

  @Override
  public CompletableFuture<?> sendOperation(Arrival arrival) {
    double draw = arrival.random().nextDouble();
    int recordIndex = keys.drawIndex(arrival.intendedNanos());
    if (draw < FETCH_SHARE) {
      var fetch = operations.fetchRecord(arrival, recordIndex);
      return observations.selectFetch()
          ? fetch.thenAccept(result -> observations.addResult(result.observation()))
          : fetch;
    }
    if (draw < FETCH_SHARE + DELETE_SHARE) {
      return operations
          .deleteRecord(arrival, recordIndex)
          .thenAccept(
              outcome -> {
                if (outcome != WriteState.REFUSED && !isDeleteRetained(recordIndex)) {
                  deletedIndexes.add(recordIndex);
                }
              });
    }
    if (conditional && draw < FETCH_SHARE + DELETE_SHARE + CONDITIONAL_STORE_SHARE) {
      Observation seen = observations.pollObservation();
      if (seen != null) {
        return operations.replaceRecord(arrival, seen);
      }
    }
    Integer deletedIndex = deletedIndexes.poll();
    return operations.storeRecord(arrival, deletedIndex != null ? deletedIndex : recordIndex);
  }
}
