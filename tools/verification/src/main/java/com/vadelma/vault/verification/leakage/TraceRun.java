package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.common.Membership.PROVIDER_COUNT;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.MemoryProviders;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.simulation.VirtualShard;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Runs the production shard code in virtual time, and records only a {@link ReadTrace}. After one
 * period of the sweep, it scores another, and then continues until the tests have enough samples.
 */
final class TraceRun {
  /** A sample is one provider's view of one scored fetch. */
  private static final int MIN_CHART_SAMPLES = 4000;

  private static final int MIN_RECORD_SAMPLES = 25_000;
  private static final int STEPS_PER_PERIOD = 4;
  private static final int MAX_PERIODS = 50;
  private static final int LYING_PROVIDER = 0;

  private final Experiment experiment;
  private final long seed;
  private final VirtualShard shard;
  private final TraceRecorder recorder;
  private final List<ReadOnceProvider> providers;
  private final ProviderLies lies = new ProviderLies();
  private final VirtualClient client;
  private boolean isLying;

  TraceRun(Experiment experiment, ShardSettings settings, long seed) {
    this.experiment = experiment;
    this.seed = seed;
    shard = new VirtualShard(seed, new SplittableRandom(seed).split());
    var generator = new WorkloadGenerator(experiment.workload(), experiment.scale(), seed);
    var decoder = new SlotDecoder(shard.getKeyring());
    recorder = new TraceRecorder(generator, decoder);
    providers =
        IntStream.range(0, PROVIDER_COUNT)
            .mapToObj(
                provider ->
                    new ReadOnceProvider(
                        provider,
                        settings.pageBytes(),
                        decoder,
                        slot -> recorder.onShareWritten(provider, slot),
                        slot -> recorder.onShareRead(provider, slot)))
            .toList();
    ShardReplica leader =
        shard.startLeader(
            settings,
            experiment.getCacheBytes(),
            experiment.disabledMechanisms(),
            ShardMetrics.NONE,
            recorder,
            _ -> this::sendRequest);
    client = new VirtualClient(experiment, settings, generator, shard, leader, recorder);
  }

  /** Handles the request at once, so that the recorder assigns it to the round that sent it. */
  private void sendRequest(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    recorder.onRequestStarted();
    Response honest = providers.get(node.provider()).handleRequest(node.id(), request);
    Response response =
        isLying && node.provider() == LYING_PROVIDER
            ? lies.falsifyResponse(request, honest, shard.getNowNanos())
            : honest;
    shard.scheduleTask(MemoryProviders.getLatencyNanos(request), () -> callback.accept(response));
  }

  RunResult runTests(Collection<LinkingTest> tests) {
    return runTests(tests, MIN_CHART_SAMPLES);
  }

  RunResult runTests(Collection<LinkingTest> tests, int minChartSamples) {
    int periodOperations =
        (int)
            (experiment.getPeriodFraction()
                * experiment.scale().getPeriodOperations(experiment.workload()));
    client.loadRecords();
    isLying = experiment.workload() == Workload.LYING;
    client.runOperations(periodOperations);
    ReadTrace trace = recorder.trace;
    trace.firstRound = trace.getRoundCount() + 1;
    TraceRecorder.PageCounts before = recorder.getPageCounts();
    Histogram latencies = client.runOperations(periodOperations);
    for (int step = 0;
        !tests.stream().allMatch(test -> hasEnoughSamples(test, minChartSamples));
        step++) {
      if (step == MAX_PERIODS * STEPS_PER_PERIOD) {
        throw new IllegalStateException("too few cache misses in " + MAX_PERIODS + " periods");
      }
      latencies.add(client.runOperations(periodOperations / STEPS_PER_PERIOD));
    }
    var scores = new EnumMap<LinkingTest, Score>(LinkingTest.class);
    tests.forEach(test -> scores.put(test, test.traceFunction.apply(trace, new Random(seed))));
    return new RunResult(scores, List.of(), computeCost(before, latencies));
  }

  private boolean hasEnoughSamples(LinkingTest test, int minChartSamples) {
    boolean scoresCharts = test != LinkingTest.BAYES_FETCH;
    return PROVIDER_COUNT * BayesAttacker.listQueries(recorder.trace, scoresCharts).size()
        >= (scoresCharts ? minChartSamples : MIN_RECORD_SAMPLES);
  }

  /** The providers discard the backup and the shares that were read, so neither is counted. */
  private RunResult.Cost computeCost(TraceRecorder.PageCounts before, Histogram latencies) {
    TraceRecorder.PageCounts after = recorder.getPageCounts();
    double operationCount = (double) latencies.getTotalCount();
    double readCount = after.read() - before.read();
    return new RunResult.Cost(
        operationCount / (recorder.trace.getRoundCount() - recorder.trace.firstRound),
        (after.flushed() - before.flushed()) / operationCount,
        (after.logged() - before.logged()) / operationCount,
        readCount / operationCount,
        (after.swept() - before.swept()) / readCount,
        Double.NaN,
        providers.getFirst().countShares(),
        latencies.getValueAtPercentile(50) / 1000.0);
  }
}
