package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.testing.ExpectedFailure;
import com.vadelma.vault.verification.leakage.SyntheticTrace.WritePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * The linking tests that exceed their limit or chance on the production shard code, in virtual
 * time. {@link BayesAttackerTest} has the controls of the two tests of charts.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KnownLeaksTest {
  /** Enables the tests of charts, whose run on 200,000 records takes several minutes. */
  private static final String CHARTS_PROPERTY = "leakage.includesCharts";

  private static final long SEED = 1;
  private static final Experiment BUSY = new Experiment(Workload.BUSY, Scale.SMALL, Set.of(), 30);
  private static final Experiment TRACED =
      new Experiment(Workload.TRACED, Scale.FULL, Set.of(), 30);

  private final Map<LinkingTest, Score> scores = new EnumMap<>(LinkingTest.class);
  private Score shuffledFragmentScore = Score.TOO_FEW_SAMPLES;

  @BeforeAll
  void runExperiments(@TempDir Path directory) throws IOException {
    Observation run = observeBusyShard(directory);
    for (LinkingTest test : List.of(LinkingTest.LOG_FRAGMENTS, LinkingTest.TWO_TIMES)) {
      scores.put(test, test.function.apply(run));
    }
    shuffleLogPages(run);
    shuffledFragmentScore = LinkingTest.LOG_FRAGMENTS.function.apply(run);
  }

  @Test
  @ExpectedFailure(issue = "U1", message = "success rate of LOG_FRAGMENTS")
  void twoLabelsOfALogBatchAreNotLinked() {
    assertWithinLimit(LinkingTest.LOG_FRAGMENTS, 0.05);
  }

  /**
   * Chance gives about 0.05 hits in 500 guesses, and one hit exceeds three standard errors. The
   * limit is therefore a Poisson bound of 5 hits.
   */
  @Test
  void shuffledLogPagesAreLinkedByChance() {
    assertWithinLimit(LinkingTest.LOG_FRAGMENTS, shuffledFragmentScore, 0.01);
  }

  @Test
  @ExpectedFailure(issue = "U4", message = "success rate of TWO_TIMES")
  void twoKnownTimesNameALabelByChance() {
    assertWithinLimit(LinkingTest.TWO_TIMES, Criteria.CHANCE_LIMIT);
  }

  @Test
  void twoKnownTimesNameAnIndependentFlushByChance(@TempDir Path directory) throws IOException {
    Observation run =
        new SyntheticTrace(WritePath.INDEPENDENT_FLUSH, 20_000, 1).createObservation(directory);

    assertWithinLimit(
        LinkingTest.TWO_TIMES, LinkingTest.TWO_TIMES.function.apply(run), Criteria.CHANCE_LIMIT);
  }

  @Test
  @EnabledIfSystemProperty(named = CHARTS_PROPERTY, matches = "true")
  @ExpectedFailure(issue = "U4", message = "success rate of BAYES_CHART")
  void fetchOfAChartIsConfirmedByChance() {
    scoreCharts();
    assertWithinLimit(LinkingTest.BAYES_CHART, Criteria.CHANCE_LIMIT);
  }

  @Test
  @EnabledIfSystemProperty(named = CHARTS_PROPERTY, matches = "true")
  @ExpectedFailure(issue = "U4", message = "success rate of CHART_LINKING")
  void previousAccessIsNamedWithinTheLimitOfLargeShards() {
    scoreCharts();
    assertWithinLimit(LinkingTest.CHART_LINKING, 0.02);
  }

  private void scoreCharts() {
    if (!scores.containsKey(LinkingTest.BAYES_CHART)) {
      scores.putAll(
          new TraceRun(TRACED, createSettings(TRACED), SEED)
              .runTests(List.of(LinkingTest.BAYES_CHART, LinkingTest.CHART_LINKING))
              .scores());
    }
  }

  private void assertWithinLimit(LinkingTest test, double limit) {
    assertWithinLimit(test, scores.getOrDefault(test, Score.TOO_FEW_SAMPLES), limit);
  }

  private static void assertWithinLimit(LinkingTest test, Score score, double limit) {
    var row = new Criteria.Row(test, test.needsTrace ? TRACED : BUSY, limit);
    System.out.println(test + ": " + score);
    assertThat(score.success()).as("a score with enough samples").isNotNaN();
    assertThat(score.success())
        .as("success rate of %s", test)
        .isLessThanOrEqualTo(row.computeLimit(score));
  }

  private static ShardSettings createSettings(Experiment experiment) {
    return experiment
        .scale()
        .createSettings(experiment.workload(), new ClusterOverrides().getSettings())
        .toSettings();
  }

  private static Observation observeBusyShard(Path directory) throws IOException {
    ShardSettings settings = createSettings(BUSY);
    int periodOperations = BUSY.scale().getPeriodOperations(BUSY.workload());
    var run = new VirtualRun(BUSY, settings, SEED, directory);
    long startMicros;
    try (run) {
      run.client.loadRecords();
      run.client.runOperations(periodOperations);
      startMicros = run.getTimeMicros();
      run.client.runOperations(periodOperations);
    }
    GroundTruth truth = GroundTruth.readDirectory(directory, settings.roundDelayMicros());
    var view = new ProviderView(run.logs.getFirst().batches(), truth);
    var scoredRounds = new BitSet();
    scoredRounds.set(truth.countRoundsBefore(startMicros), truth.getRoundCount());
    return new Observation(
        truth, view, view, List.of(), List.of(), scoredRounds, Map.of(), new Random(SEED));
  }

  /** Permutes the ground truth among the log pages, which makes it independent of the batches. */
  private static void shuffleLogPages(Observation run) {
    List<List<GroundTruth.Entry>> pages =
        run.listBatches(Request.Put.Stream.LOG).stream()
            .flatMap(List::stream)
            .map(ProviderView.Item::getEntries)
            .filter(entries -> !entries.isEmpty())
            .toList();
    var contents = new ArrayList<>(pages.stream().map(List::copyOf).toList());
    Collections.shuffle(contents, run.random());
    for (List<GroundTruth.Entry> entries : pages) {
      entries.clear();
      entries.addAll(contents.removeLast());
    }
  }
}
