package com.vadelma.vault.bench;

import com.vadelma.vault.bench.BenchReport.BulkReport;
import com.vadelma.vault.bench.CheckedOperations.Arrival;
import com.vadelma.vault.bench.CheckedOperations.FetchResult;
import com.vadelma.vault.bench.Driver.Load;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import com.vadelma.vault.bench.Measurement.Second;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a benchmark: load, reach steady state, measure, restore and read back. */
public final class Benchmark {
  private static final int DEFAULT_MAX_CONNECTIONS = 4096;
  private static final int MAX_ROUTE_CACHE_SIZE = 1 << 26;
  private static final int STEADY_WINDOW_SECONDS = 10;
  private static final int TRIAL_WARMUP_SECONDS = 3;
  private static final int STALL_TIMEOUT_SECONDS = 30;
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  private final BenchOptions options;
  private final VaultClient client;
  private final VaultClient monitoringClient;
  private final ResourceMonitor resources;
  private final PrintStream progress;
  private final CheckedOperations operations;
  private final SplittableRandom seeds;
  private final Queue<Integer> deletedIndexes = new ConcurrentLinkedQueue<>();
  private final Queue<Integer> deferredIndexes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger createdCount = new AtomicInteger();
  private final List<RunReport> runs = new ArrayList<>();

  private Benchmark(
      BenchOptions options,
      VaultClient client,
      VaultClient monitoringClient,
      ResourceMonitor resources,
      PrintStream progress) {
    this.options = options;
    this.client = client;
    this.monitoringClient = monitoringClient;
    this.resources = resources;
    this.progress = progress;
    operations = new CheckedOperations(client, options);
    seeds = new SplittableRandom(options.seed + options.partitionIndex);
  }

  /**
   * Runs a benchmark against the gateways of {@code config}, whose other settings it overwrites.
   *
   * @param clusterFile names the local processes whose resources are reported, or null
   * @throws IOException if the cluster serves nothing for 30 s while records are loaded
   */
  public static BenchReport run(
      BenchOptions options, ClientConfig config, @Nullable Path clusterFile, PrintStream progress)
      throws IOException, InterruptedException {
    options.validate();
    // A client of its own, so that monitoring does not queue behind the load.
    try (var monitoringClient = new VaultClient(config.setThreadCount(1).setRouteCacheSize(0));
        var client = new VaultClient(configureClient(options, config))) {
      return new Benchmark(
              options, client, monitoringClient, new ResourceMonitor(clusterFile), progress)
          .runPhases();
    }
  }

  private static ClientConfig configureClient(BenchOptions options, ClientConfig config) {
    int connectionCount =
        Objects.requireNonNullElse(options.connectionCount, DEFAULT_MAX_CONNECTIONS);
    config
        .setThreadCount(options.threadCount)
        .setHttp2(options.http2)
        .setConnectionsPerGateway(Math.ceilDiv(connectionCount, config.getGatewayUrls().size()))
        .setRouteCacheSize(
            options.unrouted
                ? 0
                : Math.clamp(8L * options.getOwnedRecordCount(), 1, MAX_ROUTE_CACHE_SIZE));
    return options.retry ? config : config.disableRetries();
  }

  private BenchReport runPhases() throws IOException, InterruptedException {
    boolean createsOnly = options.workload == Workload.LOAD;
    if (options.connectionCount != null) {
      client.reopenConnections();
    }
    BulkReport load =
        createsOnly || options.reuse
            ? null
            : runBulkPhase("load", options.getOwnedRecordCount(), this::storeRecord);
    if (options.steadyTimeoutSeconds > 0) {
      saturateUntilSteady();
    }
    if (!options.loadOnly) {
      measureRuns();
    }
    deletedIndexes.addAll(deferredIndexes);
    List<Integer> deleted = List.copyOf(deletedIndexes);
    runBulkPhase(
        "restore", deleted.size(), (arrival, task) -> storeRecord(arrival, deleted.get(task)));
    int recordCount = createsOnly ? createdCount.get() : options.getOwnedRecordCount();
    int readBackCount = Math.min(options.readBackCount, recordCount);
    BulkReport readBack =
        runBulkPhase(
            "read-back",
            readBackCount,
            (arrival, task) ->
                operations
                    .fetchRecord(arrival, (int) ((long) task * recordCount / readBackCount))
                    .thenApply(FetchResult::answered));
    long highestRate =
        runs.stream()
            .filter(run -> run.kind().equals("run") && run.withinLimit())
            .mapToLong(RunReport::operationsPerSecond)
            .max()
            .orElse(0);
    return new BenchReport(
        BenchReport.FORMAT_VERSION,
        options.workload.name().toLowerCase(Locale.ROOT),
        options.seed,
        recordCount,
        options.limitMillis,
        BenchReport.Hardware.detect(),
        load,
        readBack,
        operations.getWrongAnswerCount() == 0 ? highestRate : 0,
        operations.getWrongAnswerCount(),
        operations.getWrongAnswerExamples(),
        runs);
  }

  private void measureRuns() throws InterruptedException {
    if (options.search) {
      RateSearch.findHighestRate(
          options.rates.getFirst(),
          rate ->
              measureRun(
                  "trial",
                  Load.openLoop(rate),
                  runs.isEmpty()
                      ? options.warmupSeconds
                      : Math.min(options.warmupSeconds, TRIAL_WARMUP_SECONDS),
                  options.trialSeconds),
          rate ->
              measureRun(
                  "run", Load.openLoop(rate), options.warmupSeconds, options.durationSeconds));
      return;
    }
    List<Load> loads =
        options.clientCounts.isEmpty()
            ? options.rates.stream().map(Load::openLoop).toList()
            : options.clientCounts.stream().map(Load::closedLoop).toList();
    for (Load load : loads) {
      measureRun("run", load, options.warmupSeconds, options.durationSeconds);
    }
  }

  /** Adds a report to {@link #runs}, and returns whether the run was within the limit. */
  private boolean measureRun(String kind, Load load, int warmupSeconds, int seconds)
      throws InterruptedException {
    Driver driver = new Driver(client.getIoExecutors(), seeds, load, this::createTraffic);
    observeSeconds(
        "warm-up at " + load.describe(), driver.getMeasurement(), warmupSeconds, List.of());
    ClusterCounters countersBefore = ClusterCounters.read(monitoringClient);
    var usageBefore = resources.readUsage();
    long startUnixMillis = System.currentTimeMillis();
    Measurement measurement = driver.beginMeasurement();
    long startNanos = System.nanoTime();
    observeSeconds(kind + " at " + load.describe(), measurement, seconds, options.reconnectSeconds);
    long endNanos = System.nanoTime();
    driver.stopAndDrain();
    // An overloaded cluster answers long after the last send, which must not count as throughput.
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    var perOperation =
        ResourceMonitor.divideUsage(
            usageBefore, resources.readUsage(), measurement.getSuccessCount());
    ClusterCounters counters = ClusterCounters.read(monitoringClient);
    long storedBytes = resources.measureStoredBytes();
    var report =
        new RunReport(
            kind,
            load.rate(),
            load.clientCount(),
            seconds,
            startUnixMillis,
            Math.round(measurement.getSuccessCount() / elapsedSeconds),
            measurement.isWithinLimit(options.limitMillis) && operations.getWrongAnswerCount() == 0,
            counters.isSteadySince(countersBefore),
            measurement.summarizeLatencies(),
            measurement.getErrorCount(),
            measurement.getErrorsByStatus(),
            measurement.notFoundCount.sum(),
            measurement.conditionalCount.sum(),
            measurement.conflictCount.sum(),
            measurement.getLongestGapMillis(endNanos),
            measurement.getSendLagP99Millis(),
            counters.computeHitRate(countersBefore),
            storedBytes == 0 || counters.liveBytes() == 0
                ? null
                : (double) storedBytes / counters.liveBytes(),
            perOperation,
            counters.subtractCounters(countersBefore),
            measurement.getSeries());
    runs.add(report);
    progress.println(report.formatSummary());
    return report.withinLimit();
  }

  private void saturateUntilSteady() throws InterruptedException {
    var driver =
        new Driver(
            client.getIoExecutors(),
            seeds,
            Load.closedLoop(options.loadClientCount),
            this::createTraffic);
    ClusterCounters previous = ClusterCounters.read(monitoringClient);
    boolean steady = false;
    for (int elapsed = 0;
        !steady && elapsed < options.steadyTimeoutSeconds;
        elapsed += STEADY_WINDOW_SECONDS) {
      observeSeconds(
          "saturation, " + previous.storedSlots() + " pages stored",
          driver.getMeasurement(),
          STEADY_WINDOW_SECONDS,
          List.of());
      ClusterCounters current = ClusterCounters.read(monitoringClient);
      steady = current.isSteadySince(previous);
      previous = current;
    }
    driver.stopAndDrain();
    progress.println(
        steady ? "steady state reached" : "steady state not reached within --until-steady");
  }

  private @Nullable BulkReport runBulkPhase(
      String name, int taskCount, BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task)
      throws IOException, InterruptedException {
    if (taskCount == 0) {
      return null;
    }
    var traffic = new BulkTraffic(taskCount, task);
    long startNanos = System.nanoTime();
    var driver =
        new Driver(
            client.getIoExecutors(),
            seeds,
            Load.closedLoop(Math.min(options.loadClientCount, taskCount)),
            _ -> traffic);
    Measurement measurement = driver.getMeasurement();
    int stalledSeconds = 0;
    for (int tick = 1;
        traffic.getRemainingCount() > 0 && stalledSeconds < STALL_TIMEOUT_SECONDS;
        tick++) {
      Thread.sleep(Duration.ofMillis(20));
      if (tick % 50 == 0) {
        Second second = measurement.endSecond();
        stalledSeconds = second.successes() == 0 ? stalledSeconds + 1 : 0;
        printProgress(
            name + ", " + traffic.getRemainingCount() + " records left", measurement, second);
      }
    }
    driver.stopAndDrain();
    if (traffic.getRemainingCount() > 0) {
      throw new IOException(
          "no operation of the "
              + name
              + " phase succeeded for "
              + STALL_TIMEOUT_SECONDS
              + " s; last error: "
              + measurement.getLastError());
    }
    var report =
        new BulkReport(
            taskCount,
            Math.round(taskCount * 1e9 / (System.nanoTime() - startNanos)),
            measurement.getErrorCount());
    progress.printf(
        Locale.ROOT, "%s: %,d records at %,d/s%n", name, taskCount, report.recordsPerSecond());
    return report;
  }

  private void observeSeconds(
      String phase, Measurement measurement, int seconds, List<Integer> reconnectSeconds)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int elapsed = 0; elapsed < seconds; elapsed++) {
      if (reconnectSeconds.contains(elapsed)) {
        client.reopenConnections();
      }
      TimeUnit.NANOSECONDS.sleep(
          startNanos + TimeUnit.SECONDS.toNanos(elapsed + 1L) - System.nanoTime());
      printProgress(phase, measurement, measurement.endSecond());
    }
  }

  private void printProgress(String phase, Measurement measurement, Second second) {
    if (second.second() % PROGRESS_INTERVAL_SECONDS == 0 || second.errors() > 0) {
      progress.printf(
          Locale.ROOT,
          "%s, %d s: %,d/s, p99 %.1f ms, max %.1f ms%s%n",
          phase,
          second.second(),
          second.successes(),
          second.p99Ms(),
          second.maxMs(),
          second.errors() == 0
              ? ""
              : ", " + second.errors() + " errors (" + measurement.getLastError() + ")");
    }
  }

  private Traffic createTraffic(RandomGenerator random) {
    if (options.workload == Workload.LOAD) {
      return arrival -> operations.storeRecord(arrival, createdCount.getAndIncrement());
    }
    return new MixedTraffic(
        operations,
        new KeyChooser(options, random),
        !options.unconditional,
        deletedIndexes,
        deferredIndexes);
  }

  private CompletableFuture<Boolean> storeRecord(Arrival arrival, int recordIndex) {
    return operations
        .storeRecord(arrival, recordIndex)
        .thenApply(outcome -> outcome == WriteState.APPLIED);
  }
}
