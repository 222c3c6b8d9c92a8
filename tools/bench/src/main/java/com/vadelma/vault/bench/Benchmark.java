package com.vadelma.vault.bench;

import com.vadelma.vault.bench.BenchReport.BulkReport;
import com.vadelma.vault.bench.CheckedOperations.Arrival;
import com.vadelma.vault.bench.CheckedOperations.FetchResult;
import com.vadelma.vault.bench.Driver.Load;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import com.vadelma.vault.bench.Measurement.Second;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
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
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a benchmark: load, reach steady state, measure, read back and restore. */
public final class Benchmark {
  private static final int DEFAULT_MAX_CONNECTIONS = 4096;
  private static final int MAX_ROUTE_CACHE_SIZE = 1 << 26;
  private static final int STEADY_SAMPLE_SECONDS = 10;

  /**
   * The samples over which growth is judged, since a large store can grow by a third at under 2%
   * per sample.
   */
  private static final int STEADY_WINDOW_SAMPLES = 6;

  private static final int TRIAL_WARMUP_SECONDS = 3;
  private static final int STALL_TIMEOUT_SECONDS = 30;
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  private final BenchOptions options;
  private final VaultClient client;
  private final VaultClient monitoringClient;
  private final ResourceMonitor resources;
  private final PrintStream progress;
  private final BooleanSupplier stopRequested;
  private final FreshnessChecker checker;
  private final CheckedOperations operations;
  private final SplittableRandom seeds;
  private final Queue<Integer> deletedIndexes = new ConcurrentLinkedQueue<>();

  /** The records of this generator, including those that its traffic has added. */
  private final AtomicInteger datasetSize = new AtomicInteger();

  private final List<RunReport> runs = new ArrayList<>();

  private Benchmark(
      BenchOptions options,
      VaultClient client,
      VaultClient monitoringClient,
      ResourceMonitor resources,
      Partition partition,
      PrintStream progress,
      BooleanSupplier stopRequested) {
    this.options = options;
    this.client = client;
    this.monitoringClient = monitoringClient;
    this.resources = resources;
    this.progress = progress;
    this.stopRequested = stopRequested;
    checker = partition.checker();
    operations = new CheckedOperations(RecordClient.wrapClient(client), options, partition);
    seeds = new SplittableRandom(options.seed + options.partitionIndex);
    datasetSize.set(options.workload == Workload.LOAD ? 0 : options.getOwnedRecordCount());
    while (options.growthShare > 0 && checker.hasWrites(datasetSize.get())) {
      datasetSize.incrementAndGet();
    }
  }

  /**
   * Runs a benchmark against the gateways of {@code config}, whose other settings it overwrites.
   *
   * @param clusterFile names the local processes whose resources are reported, or null
   * @param defaultStateDirectory is used if {@code options} name none
   * @param stopRequested ends the benchmark early, with its state saved and a report
   * @throws IOException if the records are in use or cannot be reused, or if the cluster serves
   *     nothing for 30 s while they are loaded
   */
  public static BenchReport run(
      BenchOptions options,
      ClientConfig config,
      @Nullable Path clusterFile,
      Path defaultStateDirectory,
      PrintStream progress,
      BooleanSupplier stopRequested)
      throws IOException, InterruptedException {
    options.validateOptions();
    // A client of its own, so that monitoring does not queue behind the load.
    try (var monitoringClient = new VaultClient(config.setThreadCount(1).setRouteCacheSize(0));
        var partition =
            Partition.acquirePartition(
                options,
                Objects.requireNonNullElse(options.stateDirectory, defaultStateDirectory),
                RecordClient.wrapClient(monitoringClient));
        var client = new VaultClient(configureClient(options, config))) {
      if (ClusterCounters.isForbidden(monitoringClient)) {
        if (options.steadyTimeoutSeconds > 0) {
          throw new IllegalArgumentException(
              "--until-steady reads /metrics; use a token with the monitor right");
        }
        progress.println(
            "the token lacks the monitor right, so hit_rate, counters and steady_state are not"
                + " measured");
      }
      return new Benchmark(
              options,
              client,
              monitoringClient,
              new ResourceMonitor(clusterFile),
              partition,
              progress,
              stopRequested)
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

    if (options.connectionCount != null) {
      client.reopenConnections();
    }
    BulkReport load = storeRecords("load", index -> checker.getMinVersion(index) == 0);
    if (options.steadyTimeoutSeconds > 0) {
      saturateUntilSteady();
    }
    if (!options.loadOnly) {
      measureRuns();
    }
    int recordCount = datasetSize.get();
    var expectedRecords = BenchReport.ExpectedRecords.countRecords(checker, recordCount);
    int readBackCount = Math.min(options.readBackCount, recordCount);
    BulkReport readBack =
        runBulkPhase(
            "read-back",
            readBackCount,
            task -> selectReadBackIndex(task, readBackCount, recordCount),
            (arrival, recordIndex) ->
                operations.fetchRecord(arrival, recordIndex).thenApply(FetchResult::answered));
    storeRecords(
        "restore",
        index ->
            !MixedTraffic.isDeleteRetained(index)
                && checker.isAbsencePossible(index, checker.getMinVersion(index)));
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
        BenchReport.Hardware.detectHardware(),
        load,
        readBack,
        expectedRecords,
        stopRequested.getAsBoolean(),
        operations.getWrongAnswerCount() == 0 ? highestRate : 0,
        operations.getWrongAnswerCount(),
        operations.getWrongAnswerExamples(),
        runs);
  }

  /**
   * Returns a record from range {@code task} of {@code taskCount} equal ranges. The offset varies,
   * because an even stride would select no record that stays deleted.
   */
  static int selectReadBackIndex(int task, int taskCount, int recordCount) {
    long start = (long) task * recordCount / taskCount;
    long end = (task + 1L) * recordCount / taskCount;
    return (int) (start + Math.floorMod(Bodies.mixBits(task), end - start));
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
    if (stopRequested.getAsBoolean()) {
      return false;
    }
    Driver driver = new Driver(client.getIoExecutors(), seeds, load, this::createTraffic);
    observeSeconds(
        "warm-up at " + load.describeLoad(), driver.getMeasurement(), warmupSeconds, List.of());
    ClusterCounters countersBefore = ClusterCounters.read(monitoringClient);
    var usageBefore = resources.readUsage();
    long startUnixMillis = System.currentTimeMillis();
    Measurement warmup = driver.getMeasurement();
    Measurement measurement = driver.beginMeasurement();
    long startNanos = System.nanoTime();
    var successesBefore = SuccessCounts.readCounts(startNanos, warmup, measurement);
    observeSeconds(
        kind + " at " + load.describeLoad(), measurement, seconds, options.reconnectSeconds);
    long endNanos = System.nanoTime();
    var successes = SuccessCounts.readCounts(endNanos, warmup, measurement);
    int completedSeconds = measurement.getSeries().size();
    driver.stopAndDrain();
    // Includes the wait for the last answers, so that the backlog of an overloaded cluster does not
    // raise its throughput.
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    var perOperation =
        ResourceMonitor.divideUsage(
            usageBefore, resources.readUsage(), measurement.getSuccessCount());
    ClusterCounters counters = ClusterCounters.read(monitoringClient);
    long storedBytes = resources.measureStoredBytes();
    var report =
        new RunReport(
            completedSeconds < seconds ? "interrupted" : kind,
            load.rate(),
            load.clientCount(),
            completedSeconds,
            startUnixMillis,
            Math.round(measurement.getSuccessCount() / elapsedSeconds),
            successes.computeGoodput(successesBefore),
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
    var samples = new ArrayDeque<>(List.of(ClusterCounters.read(monitoringClient)));
    boolean steady = false;
    for (int elapsed = 0;
        !steady && elapsed < options.steadyTimeoutSeconds && !stopRequested.getAsBoolean();
        elapsed += STEADY_SAMPLE_SECONDS) {
      observeSeconds(
          "saturation, " + samples.getLast().storedSlots() + " pages stored",
          driver.getMeasurement(),
          STEADY_SAMPLE_SECONDS,
          List.of());
      samples.add(ClusterCounters.read(monitoringClient));
      steady =
          samples.size() > STEADY_WINDOW_SAMPLES
              && samples.getLast().isSteadySince(samples.removeFirst());
    }
    driver.stopAndDrain();
    progress.println(
        steady ? "steady state reached" : "steady state not reached within --until-steady");
  }

  private @Nullable BulkReport runBulkPhase(
      String name,
      int taskCount,
      IntUnaryOperator recordIndexOfTask,
      BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task)
      throws IOException, InterruptedException {
    if (taskCount == 0 || stopRequested.getAsBoolean()) {
      return null;
    }
    ToIntFunction<String> shardOfId = fetchShardFunction();
    var traffic =
        new BulkTraffic(
            IntStream.range(0, taskCount).map(recordIndexOfTask),
            recordIndex -> shardOfId.applyAsInt(operations.formatId(recordIndex)),
            task);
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
        traffic.getRemainingCount() > 0
            && stalledSeconds < STALL_TIMEOUT_SECONDS
            && !stopRequested.getAsBoolean();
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
    int completedCount = taskCount - traffic.getRemainingCount();
    if (completedCount < taskCount && !stopRequested.getAsBoolean()) {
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
            completedCount,
            Math.round(completedCount * 1e9 / (System.nanoTime() - startNanos)),
            measurement.getErrorCount());
    progress.printf(
        Locale.ROOT, "%s: %,d records at %,d/s%n", name, completedCount, report.recordsPerSecond());
    return report;
  }

  /** A phase must also start while the cluster refuses requests, and then has one queue. */
  private ToIntFunction<String> fetchShardFunction() {
    try {
      return monitoringClient.fetchShardFunction();
    } catch (VaultException e) {
      progress.println("the shards are unknown, so a slow one delays all: " + e.getMessage());
      return _ -> -1;
    }
  }

  private void observeSeconds(
      String phase, Measurement measurement, int seconds, List<Integer> reconnectSeconds)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int elapsed = 0; elapsed < seconds && !stopRequested.getAsBoolean(); elapsed++) {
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
      return arrival -> operations.storeRecord(arrival, datasetSize.getAndIncrement());
    }
    return new MixedTraffic(
        operations, new KeyChooser(options, random), options, datasetSize, deletedIndexes);
  }

  /** Stores the records of the dataset that {@code filter} selects. */
  private @Nullable BulkReport storeRecords(String phase, IntPredicate filter)
      throws IOException, InterruptedException {
    int[] indexes = IntStream.range(0, datasetSize.get()).filter(filter).toArray();
    return runBulkPhase(
        phase,
        indexes.length,
        task -> indexes[task],
        (arrival, recordIndex) ->
            operations
                .storeRecord(arrival, recordIndex)
                .thenApply(outcome -> outcome == WriteState.APPLIED));
  }
}
