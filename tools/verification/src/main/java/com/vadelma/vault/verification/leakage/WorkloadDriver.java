package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.verification.leakage.WorkloadGenerator.RecordRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Sends a seeded {@link Workload} through the client API. */
final class WorkloadDriver {
  private static final int LOAD_CONCURRENCY = 200;
  private static final int ROUNDS_IN_FLIGHT = 20;

  private final VaultClient client;
  private final Workload workload;
  private final Scale scale;
  private final WorkloadGenerator generator;

  WorkloadDriver(VaultClient client, Workload workload, Scale scale, long seed) {
    this.client = client;
    this.workload = workload;
    this.scale = scale;
    generator = new WorkloadGenerator(workload, scale, seed);
  }

  /** Stores every record once, in random order. */
  void loadRecords() {
    List<RecordRequest> stores = generator.listInitialStores();
    sendOperations(stores.size(), LOAD_CONCURRENCY, 0, index -> sendRequest(stores.get(index)));
  }

  /** Runs {@code count} operations and returns their latencies in microseconds. */
  Histogram runOperations(int count) {
    return workload.isSequential()
        ? sendOperations(count, 1, 0, _ -> sendRequest(generator.drawRequest()))
        : sendOperations(
            count,
            ROUNDS_IN_FLIGHT * workload.operationsPerRound,
            TimeUnit.SECONDS.toNanos(1) / scale.busyOperationsPerSecond,
            _ -> sendRequest(generator.drawRequest()));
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

  private CompletableFuture<?> sendRequest(RecordRequest request) {
    if (request.isStore()) {
      return client.putAsync(request.id(), new byte[request.size()]);
    }
    return client
        .getAsync(request.id())
        .thenAccept(
            stored -> {
              if (stored.isEmpty() || stored.get().body().length != request.size()) {
                throw new IllegalStateException(
                    "record " + request.id() + " is absent or has changed");
              }
            });
  }
}
