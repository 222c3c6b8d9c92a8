package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.storage.memory.VirtualScheduler;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Poisson arrivals of fetches and stores, on records of Zipfian popularity and log-normal size with
 * a mean of 2 KiB.
 */
final class ZipfianWorkload {
  static final int RECORDS_PER_CHART = 32;

  private static final double ZIPF_EXPONENT = 0.99;
  private static final double STORE_FRACTION = 0.24;
  private static final double SIZE_SIGMA = 0.8;
  private static final double LOG_MEAN_BYTES = Math.log(2048) - SIZE_SIGMA * SIZE_SIGMA / 2;

  final SplittableRandom random;

  /** Sends each fetch. */
  IntConsumer fetchSender;

  private final VirtualCluster cluster;
  private final int[] bodyBytes;
  private final int[] recordsByPopularity;
  private final double[] cumulativeWeights;
  private long nextArrivalNanos;

  /** The last {@code chartRecordCount} of the records are loaded, but get no requests. */
  ZipfianWorkload(VirtualCluster cluster, int recordCount, int chartRecordCount, long seed) {
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    fetchSender = cluster::fetchRecord;
    bodyBytes = new int[recordCount];
    Arrays.setAll(
        bodyBytes, _ -> 1 + (int) Math.exp(random.nextGaussian(LOG_MEAN_BYTES, SIZE_SIGMA)));
    recordsByPopularity = IntStream.range(0, recordCount - chartRecordCount).toArray();
    IntArrays.shuffle(recordsByPopularity, new Random(seed));
    cumulativeWeights = new double[recordsByPopularity.length];
    double sum = 0;
    for (int rank = 0; rank < cumulativeWeights.length; rank++) {
      sum += Math.pow(rank + 1.0, -ZIPF_EXPONENT);
      cumulativeWeights[rank] = sum;
    }
  }

  void loadRecords() {
    cluster.loadRecords(bodyBytes.length, record -> bodyBytes[record]);
  }

  void storeRecord(int record) {
    cluster.storeRecord(record, bodyBytes[record]);
  }

  /**
   * Sends {@code rate} operations per second until {@code roundCount} more rounds have committed.
   */
  void runRounds(int rate, int roundCount) {
    long endCount = cluster.roundCount + roundCount;
    BooleanSupplier hasEnded = () -> cluster.roundCount >= endCount;
    VirtualScheduler scheduler = cluster.scheduler;
    while (!scheduler.runUntil(
        hasEnded, Duration.ofNanos(Math.max(0, nextArrivalNanos - scheduler.nanoTime())))) {
      cluster.waitForCapacity();
      sendOperation();
      nextArrivalNanos = scheduler.nanoTime() + (long) (1e9 * random.nextExponential() / rate);
    }
  }

  private void sendOperation() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    int record = recordsByPopularity[index >= 0 ? index : ~index];
    if (random.nextDouble() < STORE_FRACTION) {
      storeRecord(record);
    } else {
      fetchSender.accept(record);
    }
  }
}
