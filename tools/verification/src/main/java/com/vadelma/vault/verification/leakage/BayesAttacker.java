package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.common.Membership.PROVIDER_COUNT;
import static com.vadelma.vault.verification.leakage.LikelihoodTests.FALSE_POSITIVE_RATE;

import com.vadelma.vault.verification.leakage.PutTimeModel.Evidence;
import com.vadelma.vault.verification.leakage.ReadTrace.Fetch;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Scores a hypothesis about the time of a fetch's previous access by its posterior density, under a
 * {@link PutTimeModel}. It is a lower bound on the best attacker.
 *
 * <p>Each fetch gives one sample for each provider, and none pools their logs. A fetch is scored by
 * the model that was trained on the fetches of the other parity.
 */
final class BayesAttacker {
  private static final double RECORD_QUERY_FRACTION = 0.2;
  private static final double CHART_QUERY_FRACTION = 0.5;
  private static final int MAX_RECORD_SAMPLES = 400_000;
  private static final int RECORD_NULL_SAMPLES = 1_000_000;
  private static final int MAX_CHART_SAMPLES = 16_000;
  private static final int MAX_CHART_NULL_SAMPLES = 8000;
  private static final int NULL_INTERVALS_PER_CHART = 300;
  private static final int MAX_LINKING_SAMPLES = 4000;
  private static final int PRIOR_INTERVALS_PER_SCALE = 40;
  private static final int MIN_PRIOR_INTERVALS = 500;
  private static final int MAX_PRIOR_INTERVALS = 2500;

  /** The prior interpolates between quantiles, so it has no peak at a scored fetch's interval. */
  private static final int PRIOR_QUANTILES = 32;

  /** A low quantile of the lags ignores the entries that were relocated since their access. */
  private static final double LAG_QUANTILE = 0.3;

  private static final double MIN_DELAY_SCALE = 1e-4;

  /** A chart's labels are not independent, so its likelihood is tried with these exponents. */
  private static final double[] EXPONENTS = {1, 0.5, 0.2};

  private final ReadTrace trace;
  private final Random random;
  private final SweepTimeline timeline;

  /** The shortest interval first. */
  private final List<Fetch> fetches;

  private final List<Fetch> queries;
  private final double delayScale;
  private final List<PutTimeModel> modelsByParity = new ArrayList<>();

  private record Sample(Fetch fetch, int provider) {}

  private record Scores(DoubleList positives, DoubleList negatives) {
    Scores() {
      this(new DoubleArrayList(), new DoubleArrayList());
    }

    Score computeTruePositiveRate(double falsePositiveRate) {
      double[] sorted = negatives.doubleStream().sorted().toArray();
      double threshold = sorted[sorted.length - 1 - (int) (falsePositiveRate * sorted.length)];
      long confirmedCount = positives.doubleStream().filter(score -> score > threshold).count();
      return new Score(
          (double) confirmedCount / positives.size(), falsePositiveRate, positives.size());
    }
  }

  private BayesAttacker(ReadTrace trace, boolean attacksCharts, Random random) {
    this.trace = trace;
    this.random = random;
    timeline = new SweepTimeline(trace);
    fetches = listFetches(trace, attacksCharts);
    queries = listQueries(trace, attacksCharts);
    delayScale = estimateDelayScale();
    for (int parity : List.of(0, 1)) {
      List<Fetch> fold = fetches.stream().filter(fetch -> fetch.index() % 2 == parity).toList();
      modelsByParity.add(new PutTimeModel(trace, timeline, delayScale, fold));
    }
  }

  /** Knows when a record was stored, and decides whether a later fetch is of that record. */
  static Score measureFetchConfirmation(ReadTrace trace, Random random) {
    return new BayesAttacker(trace, false, random).confirmRecords();
  }

  /** The same for a chart, against other charts. */
  static Score measureChartConfirmation(ReadTrace trace, Random random, double falsePositiveRate) {
    return new BayesAttacker(trace, true, random).confirmCharts(falsePositiveRate);
  }

  /**
   * Names the previous access of a fetched chart among all accesses of charts in the last period of
   * the sweep. It uses only their times, which the volume of requests shows.
   */
  static Score measureChartLinking(ReadTrace trace, Random random) {
    return new BayesAttacker(trace, true, random).linkCharts();
  }

  private static List<Fetch> listFetches(ReadTrace trace, boolean isChart) {
    return trace.fetches.stream()
        .filter(fetch -> fetch.isChart() == isChart)
        .filter(fetch -> fetch.round() + PutTimeModel.CHART_ROUNDS <= trace.getRoundCount())
        .sorted(Comparator.comparingInt(Fetch::getInterval))
        .toList();
  }

  /** Returns the fetches that follow a store, among those with the shortest intervals. */
  static List<Fetch> listQueries(ReadTrace trace, boolean isChart) {
    List<Fetch> fetches = listFetches(trace, isChart);
    return fetches.stream()
        .limit((long) ((isChart ? CHART_QUERY_FRACTION : RECORD_QUERY_FRACTION) * fetches.size()))
        .filter(Fetch::followsStore)
        .toList();
  }

  private List<Sample> drawSamples(List<Fetch> source, int maxCount) {
    var samples = new ArrayList<Sample>();
    for (Fetch fetch : source) {
      for (int provider = 0; provider < PROVIDER_COUNT; provider++) {
        samples.add(new Sample(fetch, provider));
      }
    }
    Collections.shuffle(samples, random);
    return samples.subList(0, Math.min(maxCount, samples.size()));
  }

  private Fetch drawOtherFetch(List<Fetch> source, Fetch excluded) {
    Fetch fetch = excluded;
    while (fetch.index() == excluded.index()) {
      fetch = source.get(random.nextInt(source.size()));
    }
    return fetch;
  }

  private Evidence observeSample(Sample sample) {
    return modelsByParity
        .get(1 - sample.fetch().index() % 2)
        .observeFetch(sample.fetch(), sample.provider());
  }

  private double estimateDelayScale() {
    var lags = new DoubleArrayList();
    for (Sample sample : drawSamples(queries, MAX_RECORD_SAMPLES)) {
      Fetch fetch = sample.fetch();
      for (ReadTrace.LabelRead label : trace.listLabels(fetch.round(), sample.provider())) {
        if (label.fetchIndex() == fetch.index() && label.isClosing()) {
          lags.add(timeline.getTime(label.putRound()) - timeline.getTime(fetch.previousRound()));
        }
      }
    }
    lags.sort(null);
    return Math.max(MIN_DELAY_SCALE, 3 * lags.getDouble((int) (LAG_QUANTILE * lags.size())));
  }

  /** A null sample pairs the interval of a query with the reads of another fetch. */
  private Score confirmRecords() {
    var scores = new Scores();
    for (Sample sample : drawSamples(queries, MAX_RECORD_SAMPLES)) {
      scores.positives.add(observeSample(sample).computeSingleRatio(sample.fetch().getInterval()));
    }
    for (int count = 0; count < RECORD_NULL_SAMPLES; count++) {
      Fetch query = queries.get(random.nextInt(queries.size()));
      var other = new Sample(drawOtherFetch(fetches, query), random.nextInt(PROVIDER_COUNT));
      scores.negatives.add(observeSample(other).computeSingleRatio(query.getInterval()));
    }
    return scores.computeTruePositiveRate(FALSE_POSITIVE_RATE);
  }

  private Score confirmCharts(double falsePositiveRate) {
    List<Scores> scores = Stream.generate(Scores::new).limit(EXPONENTS.length).toList();
    List<DoubleList> positives = scores.stream().map(Scores::positives).toList();
    List<DoubleList> negatives = scores.stream().map(Scores::negatives).toList();
    for (Sample sample : drawSamples(queries, MAX_CHART_SAMPLES)) {
      addPosteriors(sample, Stream.of(sample.fetch()), positives);
    }
    for (Sample sample : drawSamples(fetches, MAX_CHART_NULL_SAMPLES)) {
      Stream<Fetch> others = Stream.generate(() -> drawOtherFetch(queries, sample.fetch()));
      addPosteriors(sample, others.limit(NULL_INTERVALS_PER_CHART), negatives);
    }
    return scores.stream()
        .map(each -> each.computeTruePositiveRate(falsePositiveRate))
        .max(Comparator.comparingDouble(Score::success))
        .orElseThrow();
  }

  /** For each exponent, adds the log ratio of posterior to prior at each hypothesis's interval. */
  private void addPosteriors(
      Sample sample, Stream<Fetch> hypotheses, List<DoubleList> scoresByExponent) {
    Evidence evidence = observeSample(sample);
    double[] priorValues =
        drawPriorIntervals().mapToDouble(evidence::computeLogLikelihood).toArray();
    double[] values =
        hypotheses
            .mapToInt(Fetch::getInterval)
            .mapToDouble(evidence::computeLogLikelihood)
            .toArray();
    double maxValue = Arrays.stream(priorValues).max().orElseThrow();
    for (int index = 0; index < EXPONENTS.length; index++) {
      double exponent = EXPONENTS[index];
      double marginal =
          Arrays.stream(priorValues)
              .map(value -> Math.exp(exponent * (value - maxValue)))
              .average()
              .orElseThrow();
      for (double value : values) {
        scoresByExponent.get(index).add(exponent * (value - maxValue) - Math.log(marginal));
      }
    }
  }

  /** Returns evenly spaced quantiles of all fetches' intervals, from a random offset. */
  private IntStream drawPriorIntervals() {
    int count =
        Math.clamp(
            (long) (PRIOR_INTERVALS_PER_SCALE / delayScale),
            MIN_PRIOR_INTERVALS,
            MAX_PRIOR_INTERVALS);
    double offset = random.nextDouble();
    return IntStream.range(0, count)
        .map(
            index -> {
              double position = PRIOR_QUANTILES * (index + offset) / count;
              int lower = getQuantileInterval((int) position);
              int upper = getQuantileInterval((int) position + 1);
              return lower + (int) Math.round((position % 1) * (upper - lower));
            });
  }

  private int getQuantileInterval(int quantile) {
    return fetches.get(quantile * (fetches.size() - 1) / PRIOR_QUANTILES).getInterval();
  }

  /** A tie counts as the expected success of a random choice among the tied accesses. */
  private Score linkCharts() {
    List<Fetch> recent =
        fetches.stream()
            .filter(fetch -> fetch.previousRound() >= timeline.getSweptRound(fetch.round()))
            .toList();
    List<Sample> samples = drawSamples(recent, MAX_LINKING_SAMPLES);
    double successSum = 0;
    double chanceSum = 0;
    for (Sample sample : samples) {
      int round = sample.fetch().round();
      Evidence evidence = observeSample(sample);
      double trueValue = evidence.computeLogLikelihood(sample.fetch().getInterval());
      int[] intervals =
          trace
              .chartAccessRounds
              .intStream()
              .filter(access -> access >= timeline.getSweptRound(round) && access < round)
              .map(access -> round - access)
              .toArray();
      if (IntStream.of(intervals)
          .noneMatch(each -> evidence.computeLogLikelihood(each) > trueValue)) {
        long tiedCount =
            IntStream.of(intervals)
                .filter(each -> evidence.computeLogLikelihood(each) == trueValue)
                .count();
        successSum += 1.0 / Math.max(1, tiedCount);
      }
      chanceSum += 1.0 / Math.max(1, intervals.length);
    }
    return new Score(successSum / samples.size(), chanceSum / samples.size(), samples.size());
  }
}
