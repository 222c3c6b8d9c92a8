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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * The linking tests that exceed chance on the production shard code, on its smallest shard in
 * virtual time, and others that share their runs. {@link BayesAttackerTest} has the controls of the
 * tests of charts.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KnownLeaksTest {
  /** At 1% false positives, chance plus three standard errors is then about 0.03. */
  private static final int CHART_SAMPLE_COUNT = 200;

  /** The probability that a normal variable exceeds its mean by three standard errors. */
  private static final double SIGNIFICANCE_LEVEL = 0.00135;

  private static final long SEED = 1;
  private static final Experiment BUSY = new Experiment(Workload.BUSY, Scale.SMALL, Set.of(), 30);
  private static final Experiment TRACED =
      new Experiment(Workload.TRACED, Scale.SMALL, Set.of(), 30);

  private final Map<LinkingTest, Score> scores = new EnumMap<>(LinkingTest.class);
  private Score shuffledFragmentScore = Score.TOO_FEW_SAMPLES;

  @BeforeAll
  void runExperiments(@TempDir Path directory) throws IOException {
    Observation run = observeBusyShard(directory);
    for (LinkingTest test : List.of(LinkingTest.LOG_FRAGMENTS, LinkingTest.TWO_TIMES)) {
      scores.put(test, test.function.apply(run));
    }
    List<List<GroundTruth.Entry>> pages = listLogPages(run);
    shufflePages(pages, run.random());
    Score shuffled = LinkingTest.LOG_FRAGMENTS.function.apply(run);
    shuffledFragmentScore =
        new Score(shuffled.success(), computeFragmentPairRate(pages), shuffled.guessCount());
    scores.putAll(
        new TraceRun(TRACED, createSettings(TRACED), SEED)
            .runTests(
                List.of(LinkingTest.BAYES_CHART_LENIENT, LinkingTest.CHART_LINKING),
                CHART_SAMPLE_COUNT)
            .scores());
  }

  @Test
  void twoLabelsOfALogBatchAreNotLinked() {
    assertWithinLimit(LinkingTest.LOG_FRAGMENTS, 0.05);
  }

  /** Chance gives less than one hit, for which the suite's normal approximation does not hold. */
  @Test
  void shuffledLogPagesAreLinkedByChance() {
    assertWithinLimit(
        LinkingTest.LOG_FRAGMENTS,
        shuffledFragmentScore,
        computePoissonLimit(shuffledFragmentScore));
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
  @ExpectedFailure(issue = "U4", message = "success rate of BAYES_CHART_LENIENT")
  void fetchOfAChartIsConfirmedByChance() {
    assertWithinLimit(LinkingTest.BAYES_CHART_LENIENT, Criteria.CHANCE_LIMIT);
  }

  @Test
  @ExpectedFailure(issue = "U4", message = "success rate of CHART_LINKING")
  void previousAccessOfAChartIsNamedByChance() {
    assertWithinLimit(LinkingTest.CHART_LINKING, Criteria.CHANCE_LIMIT);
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

  /** Returns the ground truth of each log page that is not empty. */
  private static List<List<GroundTruth.Entry>> listLogPages(Observation run) {
    return run.listBatches(Request.Put.Stream.LOG).stream()
        .flatMap(List::stream)
        .map(ProviderView.Item::getEntries)
        .filter(entries -> !entries.isEmpty())
        .toList();
  }

  /** Permutes the entries among {@code pages}, which makes them independent of the batches. */
  private static void shufflePages(List<List<GroundTruth.Entry>> pages, Random random) {
    var contents = new ArrayList<>(pages.stream().map(List::copyOf).toList());
    Collections.shuffle(contents, random);
    for (List<GroundTruth.Entry> entries : pages) {
      entries.clear();
      entries.addAll(contents.removeLast());
    }
  }

  /** Returns the fraction of all pairs of {@code pages} that hold fragments of one version. */
  private static double computeFragmentPairRate(List<List<GroundTruth.Entry>> pages) {
    var countsByVersion = new HashMap<List<Long>, Integer>();
    long pairCount = 0;
    for (GroundTruth.Entry entry : pages.stream().flatMap(List::stream).toList()) {
      pairCount +=
          countsByVersion.merge(List.of(entry.record(), entry.version()), 1, Integer::sum) - 1;
    }
    return 2.0 * pairCount / pages.size() / (pages.size() - 1);
  }

  /** Returns the least success rate that chance exceeds with at most the significance level. */
  private static double computePoissonLimit(Score score) {
    double meanHits = score.chance() * score.guessCount();
    double probability = Math.exp(-meanHits);
    double tailProbability = 1 - probability;
    int hitCount = 0;
    while (tailProbability > SIGNIFICANCE_LEVEL) {
      probability *= meanHits / ++hitCount;
      tailProbability -= probability;
    }
    return (double) hitCount / score.guessCount();
  }
}
