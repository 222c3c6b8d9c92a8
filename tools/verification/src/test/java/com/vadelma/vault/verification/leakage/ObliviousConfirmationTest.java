package com.vadelma.vault.verification.leakage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.store.oblivious.ObliviousSettings;
import com.vadelma.vault.simulation.VirtualShard;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the confirmation tests on the traced workload of 200,000 records. Needs 8 GB of heap. */
final class ObliviousConfirmationTest {
  private static final int BLOCK_BYTES = 170;
  private static final int SCORED_PERIODS = 3;
  private static final int SWAP_DISTANCE = 1000;

  /**
   * A block's 6 labels hold 4 shares. A guess that avoids the dummies of a path gains this factor
   * without any knowledge of the record.
   */
  private static final double LABELS_PER_SHARE = 1.5;

  @ParameterizedTest
  @ValueSource(strings = {"NONE", "NO_DUMMY_READS"})
  void attackerBeatsChanceOnlyWithDefect(String defect) {
    var experiment = new Experiment(Workload.TRACED, Scale.FULL, Set.of(), 30);
    ShardSettings settings =
        Scale.FULL
            .createSettings(Workload.TRACED, new SettingsOverrides(new TreeMap<>()))
            .toSettings();
    var shard = new VirtualShard(1, new SplittableRandom(1), 6);
    shard.useObliviousStore(
        ObliviousSettings.parseSettings("block_bytes=" + BLOCK_BYTES + ",defect=" + defect));
    var generator = new WorkloadGenerator(Workload.TRACED, Scale.FULL, 1);
    var recorder = new Recorder(new TraceRecorder(generator, new SlotDecoder(shard.getKeyring())));
    ShardReplica leader =
        shard.startLeader(
            settings,
            experiment.getCacheBytes(),
            Set.of(),
            ShardMetrics.NONE,
            recorder,
            transport ->
                (node, request, timeoutNanos, callback) -> {
                  recorder.recordRequest(node.provider(), request);
                  transport.send(node, request, timeoutNanos, callback);
                });
    var client = new VirtualClient(experiment, settings, generator, shard, leader, recorder);
    int periodOperations = Scale.FULL.getPeriodOperations(Workload.TRACED);
    client.loadRecords();
    client.runOperations(periodOperations);
    ReadTrace trace = recorder.accesses.trace;
    trace.firstRound = trace.getRoundCount() + 1;
    client.runOperations(SCORED_PERIODS * periodOperations);
    boolean beatsChance = false;
    for (LinkingTest test :
        List.of(
            LinkingTest.BAYES_FETCH,
            LinkingTest.BAYES_CHART,
            LinkingTest.BAYES_CHART_LENIENT,
            LinkingTest.CHART_LINKING)) {
      Score score = test.traceFunction.apply(trace, new Random(1));
      System.out.println("defect=" + defect + " " + test.name() + " " + score);
      beatsChance |= exceedsRate(score, score.chance());
    }
    boolean likelihoodBeatsChance = runLikelihoodTests(trace, defect);
    assertEquals(!defect.equals("NONE"), beatsChance, "BayesAttacker");
    assertEquals(!defect.equals("NONE"), likelihoodBeatsChance, "LikelihoodTests");
  }

  /** Returns whether any of the {@link LikelihoodTests} beats chance for any provider. */
  private static boolean runLikelihoodTests(ReadTrace trace, String defect) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .parallel()
        .mapToObj(provider -> scoreProvider(trace, defect, provider))
        .toList()
        .contains(true);
  }

  private static boolean scoreProvider(ReadTrace trace, String defect, int provider) {
    var random = new Random(provider);
    List<KnownFetch> fetches = KnownFetch.listTracedFetches(trace, provider, false);
    List<KnownFetch> fetchesWithShares =
        fetches.stream().filter(fetch -> !fetch.correctReads.isEmpty()).toList();
    Score fetch = LikelihoodTests.scoreWithoutLabelCounts(fetches, false, random);
    Score chart =
        LikelihoodTests.scoreWithoutLabelCounts(
            KnownFetch.listTracedFetches(trace, provider, true), true, random);
    Score label = LikelihoodTests.scoreLabelGuesses(fetchesWithShares, random);
    System.out.printf(
        "defect=%s provider=%d fetch=%s chart=%s label=%s%n",
        defect, provider, fetch, chart, label);
    System.out.printf(
        "defect=%s provider=%d with label counts: true_intervals=%s swapped_intervals=%s%n",
        defect,
        provider,
        LikelihoodTests.scoreRecordFetches(fetchesWithShares, random),
        LikelihoodTests.scoreRecordFetches(swapIntervals(fetchesWithShares), random));
    return exceedsRate(fetch, fetch.chance())
        | exceedsRate(chart, chart.chance())
        | exceedsRate(label, LABELS_PER_SHARE * label.chance());
  }

  /** Gives each fetch the previous access of one some rounds later, so that no leak remains. */
  private static List<KnownFetch> swapIntervals(List<KnownFetch> fetches) {
    List<KnownFetch> byRound =
        fetches.stream().sorted(Comparator.comparingInt(fetch -> fetch.firstRound)).toList();
    return IntStream.range(0, byRound.size() - SWAP_DISTANCE)
        .mapToObj(index -> new KnownFetch(byRound.get(index), byRound.get(index + SWAP_DISTANCE)))
        .sorted(Comparator.comparingInt(fetch -> fetch.interval))
        .toList();
  }

  /** Returns whether {@code score} is more than 4 standard deviations above {@code rate}. */
  private static boolean exceedsRate(Score score, double rate) {
    assertNotEquals(0, score.guessCount(), "the run gave too few samples");
    return score.success() > rate + 4 * Math.sqrt(rate / score.guessCount());
  }

  private record ObservedPut(int provider, int round, boolean isPadArray, long[] labels) {}

  private static final class Recorder implements ShardObserver, VirtualClient.Listener {
    final TraceRecorder accesses;
    private final Map<RecordTag, Integer> recordsByTag = new HashMap<>();
    private final Long2ObjectOpenHashMap<ObservedPut> putsByLabel = new Long2ObjectOpenHashMap<>();
    private final Map<Label, List<ObservedPut>> putsByExtent = new HashMap<>();
    private final Map<Integer, List<ReadTrace.LabelRead>> readsByProvider = new HashMap<>();
    private int readCount;

    /** The rebuilds of pad arrays take the role of the sweep on the attacker's clock. */
    private int sweptRound;

    Recorder(TraceRecorder accesses) {
      this.accesses = accesses;
    }

    void recordRequest(int provider, Request request) {
      if (request instanceof Request.Put put
          && put.shares().length == (BLOCK_BYTES + 16) * put.labels().size()) {
        var observed =
            new ObservedPut(
                provider,
                accesses.trace.getRoundCount(),
                put.stream() == Request.Put.Stream.DATA,
                put.labels().stream().mapToLong(Label::low).toArray());
        Arrays.stream(observed.labels()).forEach(label -> putsByLabel.put(label, observed));
        putsByExtent.computeIfAbsent(put.extent(), _ -> new ArrayList<>()).add(observed);
      } else if (request instanceof Request.Delete delete) {
        for (Label extent : delete.extents()) {
          for (ObservedPut put : putsByExtent.getOrDefault(extent, List.of())) {
            Arrays.stream(put.labels()).forEach(label -> putsByLabel.remove(label));
            sweptRound = Math.max(sweptRound, put.isPadArray() ? put.round() : 0);
          }
          putsByExtent.remove(extent);
        }
      }
    }

    @Override
    public void onFetchSubmitted(int record, RecordTag tag) {
      recordsByTag.put(tag, record);
      accesses.onFetchSubmitted(record, tag);
    }

    @Override
    public void onStoreApplied(int record, boolean isInitial) {
      accesses.onStoreApplied(record, isInitial);
    }

    @Override
    public void onSlotRead(Label label, @Nullable RecordTag tag, boolean isClosing) {
      ObservedPut put = putsByLabel.get(label.low());
      int fetchIndex =
          tag == null
              ? ReadTrace.NONE
              : accesses.recordMiss(Objects.requireNonNull(recordsByTag.get(tag)));
      readsByProvider
          .computeIfAbsent(put.provider(), _ -> new ArrayList<>())
          .add(new ReadTrace.LabelRead(put.round(), false, isClosing, fetchIndex));
      readCount++;
    }

    @Override
    public void onRoundStarted(int shard, long round) {
      if (readsByProvider.isEmpty()) {
        return;
      }
      for (int provider = 0;
          provider < Membership.PROVIDER_COUNT && accesses.trace.isScoring();
          provider++) {
        accesses.trace.addRequest(readsByProvider.getOrDefault(provider, List.of()));
      }
      readsByProvider.clear();
      accesses.trace.endRound(readCount, sweptRound);
    }
  }
}
