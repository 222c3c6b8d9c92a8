package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.simulation.controls.Mechanism;
import com.vadelma.vault.verification.instrumentation.InstrumentationOptions;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import com.vadelma.vault.verification.instrumentation.TruthEvent;
import com.vadelma.vault.verification.leakage.GroundTruth.Access;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One run on a cluster of its own: load the records, warm up for one period of the sweep, run the
 * measured operations, and then test the request logs.
 *
 * @param virtualLoad the operations per round of a {@link VirtualRun}, or 0 for a real cluster
 */
record Experiment(
    Workload workload, Scale scale, Set<Mechanism> disabledMechanisms, int virtualLoad) {
  private static final double DELAYED_REQUEST_FRACTION = 0.02;
  private static final String OUTAGE_NODE = "p0-n0";
  private static final Duration HANDBACK_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Below this load the round floor sets the pace of the sweep, so a period has fewer operations.
   */
  private static final double FLOOR_OPERATIONS_PER_ROUND = 25;

  /** What a run leaves for the tests, besides its ground truth. */
  private record Recording(
      List<ProviderRequestLog> logs,
      long startMicros,
      Histogram latencies,
      List<Path> dataDirectories,
      List<Path> otherDataDirectories,
      Map<Long, Integer> chartsByRecord) {}

  Experiment(Workload workload, Scale scale, Set<Mechanism> disabledMechanisms) {
    this(workload, scale, disabledMechanisms, 0);
  }

  boolean isVirtual() {
    return virtualLoad > 0;
  }

  /** Returns the operations in a virtual run's sweep period, relative to those at a high load. */
  double getPeriodFraction() {
    return Math.min(1, virtualLoad / FLOOR_OPERATIONS_PER_ROUND);
  }

  long getCacheBytes() {
    return (long) scale.getCacheMib(workload) << 20;
  }

  String getName() {
    var name = new StringBuilder(scale == Scale.FULL ? "" : scale + "-").append(workload.name());
    name.append(isVirtual() ? "-at-" + virtualLoad : "");
    disabledMechanisms.stream().sorted().forEach(off -> name.append("-without-").append(off));
    return name.toString().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** With {@code usesPostgresql}, the provider that runs the tests is a PostgreSQL server. */
  RunResult runTests(
      Path directory,
      long seed,
      Collection<LinkingTest> tests,
      ClusterOverrides overrides,
      boolean usesPostgresql)
      throws IOException {
    ShardSettings shardSettings =
        scale.createSettings(workload, overrides.getSettings()).toSettings();
    if (workload.isTraced()) {
      return new TraceRun(this, shardSettings, seed).runTests(tests);
    }
    Path truthDirectory = directory.resolve("truth");
    String[] settings = StatementLog.createSettings(StatementLog.SHORT_PARAMETER_BYTES);
    try (var server =
        usesPostgresql && !isVirtual() ? PostgresqlServer.startPrimary(settings) : null) {
      Recording recording =
          isVirtual()
              ? runInVirtualTime(truthDirectory, seed, shardSettings)
              : runOnCluster(server, directory, truthDirectory, seed, overrides);
      return testRecording(
          recording,
          GroundTruth.readDirectory(truthDirectory, shardSettings.roundDelayMicros()),
          seed,
          tests);
    }
  }

  private Recording runInVirtualTime(Path truthDirectory, long seed, ShardSettings settings)
      throws IOException {
    double periodFraction = getPeriodFraction();
    try (var run = new VirtualRun(this, settings, seed, truthDirectory)) {
      run.client.loadRecords();
      run.client.runOperations((int) (periodFraction * scale.getPeriodOperations(workload)));
      long startMicros = run.getTimeMicros();
      int operationCount = (int) (periodFraction * scale.getMeasuredOperations(workload));
      Histogram latencies =
          workload == Workload.REFILL
              ? run.runWithRestarts(operationCount)
              : run.client.runOperations(operationCount);

      return new Recording(
          run.logs, startMicros, latencies, List.of(), List.of(), run.indexCharts());
    }
  }

  private Recording runOnCluster(
      @Nullable PostgresqlServer server,
      Path directory,
      Path truthDirectory,
      long seed,
      ClusterOverrides overrides)
      throws IOException {
    var cluster =
        new InstrumentedCluster(
            directory.resolve("cluster"),
            InstrumentedCluster.createOptions(overrides, server)
                .overrideSettings(scale.createSettings(workload, overrides.getSettings()))
                .setCacheMib(scale.getCacheMib(workload)),
            new InstrumentationOptions(
                truthDirectory,
                disabledMechanisms,
                workload == Workload.FAULTY ? DELAYED_REQUEST_FRACTION : 0),
            scale == Scale.SMALL);
    long startMicros;
    Histogram latencies;
    try (cluster;
        VaultClient client = cluster.startAll()) {
      var driver = new WorkloadDriver(client, workload, scale, seed);
      driver.loadRecords();
      driver.runOperations(scale.getPeriodOperations(workload));
      startMicros = TruthEvent.getTimeMicros();
      latencies =
          switch (workload) {
            case FAILOVER -> runWithFailovers(cluster, client, driver);
            case FAULTY -> runWithOutage(cluster, driver);
            default -> driver.runOperations(scale.getMeasuredOperations(workload));
          };
    }
    if (server != null) {
      server.shutDownCleanly();
    }
    return new Recording(
        cluster.readLogs(server),
        startMicros,
        latencies,
        server == null
            ? listDataDirectories(cluster.nodes, 0)
            : List.of(server.getDataDirectory().resolve("base")),
        listDataDirectories(cluster.nodes, 1),
        Map.of());
  }

  private static List<Path> listDataDirectories(LocalCluster nodes, int provider) {
    return nodes.getProviderNodeNames(provider).stream().map(nodes::getDataDirectory).toList();
  }

  private RunResult testRecording(
      Recording recording, GroundTruth truth, long seed, Collection<LinkingTest> tests) {
    List<ProviderRequestLog> logs = recording.logs();
    int startRound = truth.countRoundsBefore(recording.startMicros());
    var view = new ProviderView(logs.get(0).batches(), truth);
    var otherView = new ProviderView(logs.get(1).batches(), truth);
    BitSet scoredRounds = selectRounds(truth, startRound);
    var scores = new EnumMap<LinkingTest, Score>(LinkingTest.class);
    for (LinkingTest test : tests) {
      var run =
          new Observation(
              truth,
              view,
              otherView,
              recording.dataDirectories(),
              recording.otherDataDirectories(),
              scoredRounds,
              recording.chartsByRecord(),
              new Random(seed));
      scores.put(test, test.function.apply(run));
    }
    var checks = new ArrayList<>(RequestLogChecks.checkLogs(logs));
    checks.addAll(RoundChecks.checkWithTruth(logs, truth));
    if (workload == Workload.FAULTY) {
      checks.addAll(FaultChecks.checkFaultTraffic(view, truth));
    } else if (workload == Workload.LOG_CAP) {
      checks.add(FaultChecks.checkLogCap(view, truth));
    }
    return new RunResult(
        scores, checks, computeCost(truth, view, startRound, recording.latencies()));
  }

  /** Each stop causes two changes of leader, because the preferred leader takes over again. */
  private Histogram runWithFailovers(
      InstrumentedCluster cluster, VaultClient client, WorkloadDriver driver) throws IOException {
    int operationCount = 2 * scale.failoverWindowRounds;
    Histogram latencies = driver.runOperations(1);
    for (int stop = 0; stop < scale.leaderStopCount; stop++) {
      Polling.waitUntil(LocalCluster.START_TIMEOUT, () -> !cluster.findLeader(client).isEmpty());
      String leader = cluster.findLeader(client);
      cluster.stopNode(leader);
      latencies.add(driver.runOperations(operationCount));
      cluster.startNode(leader);
      Polling.waitUntil(HANDBACK_TIMEOUT, () -> cluster.findLeader(client).equals(leader));
      latencies.add(driver.runOperations(operationCount));
    }
    return latencies;
  }

  private Histogram runWithOutage(InstrumentedCluster cluster, WorkloadDriver driver)
      throws IOException {
    int operationCount = scale.getMeasuredOperations(workload);
    cluster.stopNode(OUTAGE_NODE);
    Histogram latencies = driver.runOperations(operationCount / 6);
    cluster.startNode(OUTAGE_NODE);
    latencies.add(driver.runOperations(operationCount - operationCount / 6));
    return latencies;
  }

  private BitSet selectRounds(GroundTruth truth, int startRound) {
    var rounds = new BitSet();
    if (workload != Workload.FAILOVER) {
      rounds.set(startRound, truth.getRoundCount());
      return rounds;
    }
    for (int leaderStart : truth.leaderStartRounds) {
      truth.accesses.stream()
          .mapToInt(Access::round)
          .filter(round -> leaderStart >= startRound && round >= leaderStart)
          .distinct()
          .limit(scale.failoverWindowRounds)
          .forEach(rounds::set);
    }
    return rounds;
  }

  private static RunResult.Cost computeCost(
      GroundTruth truth, ProviderView view, int startRound, Histogram latencies) {
    double operationCount = (double) latencies.getTotalCount();
    long loggedCount =
        view.itemsByBatch.entrySet().stream()
            .filter(
                batch ->
                    batch.getKey().round >= startRound
                        && batch.getKey().stream != Request.Put.Stream.DATA)
            .mapToLong(batch -> batch.getValue().size())
            .sum();
    double readCount = truth.readCounts.intStream().skip(startRound).sum();
    List<Item> items = view.items;
    return new RunResult.Cost(
        operationCount / (truth.getRoundCount() - startRound),
        items.stream().filter(item -> item.putRound >= startRound).count() / operationCount,
        loggedCount / operationCount,
        readCount / operationCount,
        truth.sweepCounts.intStream().skip(startRound).sum() / readCount,
        view.backupPuts.values().stream()
                .filter(put -> truth.findRound(put) >= startRound)
                .mapToInt(put -> put.labels().length)
                .sum()
            / operationCount,
        items.stream().filter(item -> item.deleteRound == GroundTruth.NONE).count(),
        latencies.getValueAtPercentile(50) / 1000.0);
  }
}
