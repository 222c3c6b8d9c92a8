package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.PageEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Sends a seeded {@link Workload} through the client API. Record 0 is the most popular one. */
final class WorkloadDriver {
  private static final int ID_LENGTH = 6;
  private static final int MEAN_RECORD_BYTES = 2048;
  private static final double SIZE_SIGMA = 0.8;

  /** An entry's header and a typical id, at the default page size. */
  private static final int ENTRY_OVERHEAD_BYTES = 56;

  private static final int LOAD_CONCURRENCY = 200;
  private static final int ROUNDS_IN_FLIGHT = 20;

  private final VaultClient client;
  private final Workload workload;
  private final Scale scale;
  private final Random random;
  private final int[] recordSizes;
  private final double[] cumulativeWeights;

  WorkloadDriver(VaultClient client, Workload workload, Scale scale, long seed) {
    this.client = client;
    this.workload = workload;
    this.scale = scale;
    random = new Random(seed);
    recordSizes = IntStream.range(0, scale.getRecordCount(workload)).map(this::drawSize).toArray();
    cumulativeWeights = new double[recordSizes.length];
    Arrays.setAll(cumulativeWeights, record -> Math.pow(record + 1.0, -workload.zipfExponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  /** Returns the size that fills the same fraction of the suite's pages as of default pages. */
  private int scaleRecordSize(int size) {
    int pageBytes = scale.getPageBytes(workload);
    int capacity = PageCipher.getCapacity(ShardSettings.DEFAULT.pageBytes());
    int fullFragmentCount = (size - 1) / (capacity - ENTRY_OVERHEAD_BYTES);
    int lastEntrySize =
        size - fullFragmentCount * (capacity - ENTRY_OVERHEAD_BYTES) + ENTRY_OVERHEAD_BYTES;
    int scaledEntrySize = lastEntrySize * PageCipher.getCapacity(pageBytes) / capacity;
    return fullFragmentCount * PageCipher.getFragmentCapacity(pageBytes, ID_LENGTH)
        + Math.max(1, scaledEntrySize - PageEntry.HEADER_BYTES - ID_LENGTH);
  }

  /** Stores every record once, in random order. */
  void loadRecords() {
    List<Integer> records =
        new ArrayList<>(IntStream.range(0, recordSizes.length).boxed().toList());
    Collections.shuffle(records, random);
    sendOperations(records.size(), LOAD_CONCURRENCY, 0, index -> storeRecord(records.get(index)));
  }

  /** Runs {@code count} operations and returns their latencies in microseconds. */
  Histogram runOperations(int count) {
    return workload.isSequential()
        ? sendOperations(count, 1, 0, _ -> startOperation())
        : sendOperations(
            count,
            ROUNDS_IN_FLIGHT * workload.operationsPerRound,
            TimeUnit.SECONDS.toNanos(1) / scale.busyOperationsPerSecond,
            _ -> startOperation());
  }

  /** Starts an operation every {@code intervalNanos}, and does not make up for a long stall. */
  static Histogram sendOperations(
      int count, int concurrency, long intervalNanos, IntFunction<CompletableFuture<?>> start) {
    var latencies = new ConcurrentHistogram(2);
    var permits = new Semaphore(concurrency);
    var failure = new AtomicReference<@Nullable Throwable>();
    long dueNanos = System.nanoTime();
    for (int index = 0; index < count && failure.get() == null; index++) {
      permits.acquireUninterruptibly();
      dueNanos = Math.max(dueNanos + intervalNanos, System.nanoTime() - 10 * intervalNanos);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      start
          .apply(index)
          .whenComplete(
              (_, error) -> {
                latencies.recordValue((System.nanoTime() - startNanos) / 1000);
                failure.compareAndSet(null, error);
                permits.release();
              });
    }
    permits.acquireUninterruptibly(concurrency);
    if (failure.get() != null) {
      throw new IllegalStateException("an operation failed: " + failure.get(), failure.get());
    }
    return latencies;
  }

  private int drawSize(int record) {
    double logMean = Math.log(MEAN_RECORD_BYTES) - SIZE_SIGMA * SIZE_SIGMA / 2;
    int size =
        random.nextDouble() < workload.largeFraction
            ? workload.getLargeRecordBytes()
            : 1 + (int) Math.exp(random.nextGaussian(logMean, SIZE_SIGMA));
    return scaleRecordSize(record == 0 ? MEAN_RECORD_BYTES : size);
  }

  private CompletableFuture<?> startOperation() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    int record = index >= 0 ? index : -index - 1;
    if (random.nextDouble() < Workload.STORE_FRACTION) {
      return storeRecord(random.nextDouble() < workload.hotStoreFraction ? 0 : record);
    }
    return client
        .getAsync(formatId(record))
        .thenAccept(
            stored -> {
              if (stored.isEmpty() || stored.get().body().length != recordSizes[record]) {
                throw new IllegalStateException("record " + record + " is absent or has changed");
              }
            });
  }

  private CompletableFuture<?> storeRecord(int record) {
    return client.putAsync(formatId(record), new byte[recordSizes[record]]);
  }

  private static String formatId(int record) {
    String digits = Integer.toString(record);
    return "0".repeat(ID_LENGTH - digits.length()) + digits;
  }
}
