package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import com.vadelma.vault.bench.CheckedOperations.Observation;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The operation mix of the hospital and uniform workloads. A conditional store is the second half
 * of a read-modify-write: it names the record and ETag of one of this thread's recent fetches.
 */
public final class MixedTraffic implements Traffic {
  public static final double FETCH_SHARE = 0.76;
  public static final double DELETE_SHARE = 0.01;
  public static final double CONDITIONAL_STORE_SHARE = 0.23 / 5;

  /** Growth takes the place of unconditional stores, which are 18.4% of the operations. */
  static final double MAX_GROWTH_SHARE = 0.17;

  private static final int RETAINED_DELETE_INTERVAL = 32;

  private final CheckedOperations operations;
  private final KeyChooser keys;
  private final BenchOptions options;
  private final AtomicInteger datasetSize;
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
      BenchOptions options,
      AtomicInteger datasetSize,
      Queue<Integer> deletedIndexes) {
    this.operations = operations;
    this.keys = keys;
    this.options = options;
    this.datasetSize = datasetSize;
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
  public double getArrivalsPerOperation() {
    return 1 - getBurstOperationShare() * (1 - 1.0 / options.burstSize);
  }

  private double getBurstOperationShare() {
    return FETCH_SHARE * options.burstShare;
  }

  @Override
  public CompletableFuture<?> sendOperation(Arrival arrival) {
    // Bursts have the lowest range of the draw, which is shortened by the factor burstSize.
    double draw = arrival.random().nextDouble(1 - getArrivalsPerOperation(), 1);
    if (draw < getBurstOperationShare()) {
      return sendBurst(arrival);
    }
    int recordIndex = keys.drawIndex(arrival.intendedNanos(), datasetSize.get());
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
    if (draw >= 1 - options.growthShare) {
      return operations.storeRecord(arrival, datasetSize.getAndIncrement());
    }
    if (!options.unconditional && draw < FETCH_SHARE + DELETE_SHARE + CONDITIONAL_STORE_SHARE) {
      Observation seen = observations.pollObservation();
      if (seen != null) {
        return operations.replaceRecord(arrival, seen);
      }
    }
    Integer deletedIndex = deletedIndexes.poll();
    return operations.storeRecord(arrival, deletedIndex != null ? deletedIndex : recordIndex);
  }

  private CompletableFuture<?> sendBurst(Arrival arrival) {
    int recordCount = datasetSize.get();
    IntStream draws =
        options.coldBursts
            ? arrival.random().ints(0, recordCount)
            : IntStream.generate(() -> keys.drawIndex(arrival.intendedNanos(), recordCount));
    int[] recordIndexes = draws.distinct().limit(options.burstSize).toArray();
    long selectedCount =
        Arrays.stream(recordIndexes).filter(_ -> observations.selectFetch()).count();
    return operations
        .fetchBurst(arrival, recordIndexes)
        .thenAccept(
            results ->
                results.stream()
                    .limit(selectedCount)
                    .forEach(result -> observations.addResult(result.observation())));
  }
}
