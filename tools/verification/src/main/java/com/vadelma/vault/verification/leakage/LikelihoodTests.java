package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.TOP_GUESS_COUNT;
import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;
import static com.vadelma.vault.verification.leakage.Observation.MAX_QUERY_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests that compare the put times of the labels that a fetch read with the known time of the
 * record's previous store or miss, by likelihood ratios.
 *
 * <p>The distribution of that lag is learned, so the tests need no knowledge of the write path. The
 * queries are split into two random folds, and each is scored with the ratios of the other. A
 * test's result is that of its best {@link LagScale}.
 */
final class LikelihoodTests {
  static final double FALSE_POSITIVE_RATE = 0.001;

  private static final Comparator<KnownFetch> ROUND_ORDER =
      Comparator.comparingInt(fetch -> fetch.firstRound);
  private static final int FOLD_COUNT = 2;
  private static final int MIN_GUESS_COUNT = 100;
  private static final int NULL_SAMPLE_COUNT = 200_000;

  /** Fewer, because a chart has many reads and a run has few charts. */
  private static final int CHART_NULL_SAMPLE_COUNT = 30_000;

  private static final double RECORD_QUERY_FRACTION = 0.2;
  private static final double CHART_QUERY_FRACTION = 0.5;

  /** A null sample is at most this fraction of all fetches before or after its query. */
  private static final double NEIGHBOR_FRACTION = 0.01;

  private static final int MIN_NEIGHBOR_COUNT = 16;
  private static final double PERIOD_QUANTILE = 0.95;
  private static final int AGE_BUCKETS_PER_PERIOD = 40;

  /**
   * Lags count in steps of {@code stepRounds}, with {@code resolution} buckets per doubling. The
   * distribution of lags is learned separately for each bucket of intervals.
   */
  private record LagScale(int stepRounds, int resolution, int intervalStepsPerPeriod) {}

  private record Guess(double confidence, double successRate, double chance) {}

  private final List<KnownFetch> fetchesByRound;
  private final List<KnownFetch> queries;
  private final Random random;

  /** A high quantile of the ages at read, by which a provider can estimate the sweep's period. */
  private final int periodRounds;

  /** The queries are the {@code fraction} of {@code fetches} with the shortest intervals. */
  private LikelihoodTests(List<KnownFetch> fetches, double fraction, Random random) {
    fetchesByRound = fetches.stream().sorted(ROUND_ORDER).toList();
    this.random = random;
    queries = new ArrayList<>(fetches.subList(0, (int) (fraction * fetches.size())));
    Collections.shuffle(queries, random);
    int[] ages =
        fetches.stream().flatMapToInt(fetch -> IntStream.of(fetch.ages)).sorted().toArray();
    periodRounds = ages.length == 0 ? 1 : Math.max(1, ages[(int) (PERIOD_QUANTILE * ages.length)]);
  }

  /**
   * Knows when a record was stored, and decides whether a later fetch is of that record. Success is
   * the true-positive rate at {@link #FALSE_POSITIVE_RATE}.
   */
  static Score measureFetchConfirmation(Observation run) {
    return new LikelihoodTests(
            KnownFetch.listRecordFetches(run), RECORD_QUERY_FRACTION, run.random())
        .confirmFetches(NULL_SAMPLE_COUNT);
  }

  /** The same for a chart, whose records are stored and fetched together, against other charts. */
  static Score measureChartConfirmation(Observation run) {
    return new LikelihoodTests(KnownFetch.listChartFetches(run), CHART_QUERY_FRACTION, run.random())
        .confirmFetches(CHART_NULL_SAMPLE_COUNT);
  }

  /**
   * Knows the times of a miss and of the record's previous store or miss, and names the label with
   * the greatest posterior. Of every 4,000 guesses, the 500 with the greatest posterior are scored.
   */
  static Score measureTwoTimesByPosterior(Observation run) {
    var tests =
        new LikelihoodTests(KnownFetch.listRecordFetches(run), RECORD_QUERY_FRACTION, run.random());
    int guessCount = tests.queries.size() * TOP_GUESS_COUNT / MAX_QUERY_COUNT;
    return guessCount < MIN_GUESS_COUNT
        ? Score.TOO_FEW_SAMPLES
        : tests.findBestScore(scale -> tests.scoreTopGuesses(scale, guessCount));
  }

  /** The first scale suits a page written with its store, and the others a delayed flush. */
  private Score findBestScore(Function<LagScale, Score> scorer) {
    return Stream.of(
            new LagScale(1, 2, 16),
            new LagScale(Math.ceilDiv(periodRounds, 128), 4, 64),
            new LagScale(Math.ceilDiv(periodRounds, 32), 4, 64))
        .map(scorer)
        .max(Comparator.comparingDouble(Score::success))
        .orElseThrow();
  }

  /** Describes the put of a label of {@code age} relative to the previous access of the query. */
  private long describeLag(LagScale scale, KnownFetch query, int age) {
    long lag = Math.floorDiv(query.interval - age, scale.stepRounds);
    long interval = (long) scale.intervalStepsPerPeriod * query.interval / periodRounds;
    return combineFeatures(
        computeBucket(lag, scale.resolution),
        computeBucket(interval, 2),
        query.followsStore ? 1 : 0);
  }

  private long describeAge(int age) {
    return (long) AGE_BUCKETS_PER_PERIOD * age / periodRounds;
  }

  private List<KnownFetch> listFold(int fold) {
    return queries.subList(
        fold * queries.size() / FOLD_COUNT, (fold + 1) * queries.size() / FOLD_COUNT);
  }

  private Score scoreTopGuesses(LagScale scale, int guessCount) {
    List<Guess> guesses = new ArrayList<>();
    for (int fold = 0; fold < FOLD_COUNT; fold++) {
      var ratios = new RatioEstimator();
      for (KnownFetch query : listFold(1 - fold)) {
        for (int index = 0; index < query.ages.length; index++) {
          long feature = describeLag(scale, query, query.ages[index]);
          if (query.correctReads.get(index)) {
            ratios.addPositive(feature);
          } else {
            ratios.addNegative(feature);
          }
        }
      }
      for (KnownFetch query : listFold(fold)) {
        guesses.add(guessRead(query, age -> ratios.estimateRatio(describeLag(scale, query, age))));
      }
    }
    // The queries are shuffled and the sort is stable, so ties are broken at random.
    guesses.sort(Comparator.comparingDouble(Guess::confidence).reversed());
    List<Guess> best = guesses.subList(0, guessCount);
    return new Score(
        best.stream().mapToDouble(Guess::successRate).sum() / guessCount,
        best.stream().mapToDouble(Guess::chance).sum() / guessCount,
        guessCount);
  }

  /** A tie counts as the expected success of a random choice among the tied reads. */
  private static Guess guessRead(KnownFetch query, IntToDoubleFunction ratioByAge) {
    double[] ratios = IntStream.of(query.ages).mapToDouble(ratioByAge).toArray();
    double best = Arrays.stream(ratios).max().orElseThrow();
    return new Guess(
        best / Arrays.stream(ratios).sum(),
        IntStream.range(0, ratios.length)
            .filter(index -> ratios[index] == best)
            .map(index -> query.correctReads.get(index) ? 1 : 0)
            .average()
            .orElseThrow(),
        (double) query.correctReads.cardinality() / ratios.length);
  }

  private Score confirmFetches(int nullSampleCount) {
    queries.removeIf(query -> !query.followsStore);
    return queries.size() < MIN_GUESS_COUNT
        ? Score.TOO_FEW_SAMPLES
        : findBestScore(scale -> scoreConfirmations(scale, nullSampleCount));
  }

  /** A null sample pairs the interval of a query with the reads of another fetch. */
  private Score scoreConfirmations(LagScale scale, int nullSampleCount) {
    int foldSampleCount = nullSampleCount / FOLD_COUNT;
    double[] nullScores = new double[nullSampleCount];
    List<Double> trueScores = new ArrayList<>();
    for (int fold = 0; fold < FOLD_COUNT; fold++) {
      var classifier = new FetchClassifier(scale, listFold(1 - fold), foldSampleCount);
      List<KnownFetch> scored = listFold(fold);
      scored.forEach(query -> trueScores.add(classifier.computeLogRatio(query, query)));
      for (int sample = 0; sample < foldSampleCount; sample++) {
        KnownFetch query = scored.get(sample % scored.size());
        nullScores[fold * foldSampleCount + sample] =
            classifier.computeLogRatio(query, drawOtherFetch(query));
      }
    }
    Arrays.sort(nullScores);
    double threshold =
        nullScores[nullSampleCount - 1 - (int) (FALSE_POSITIVE_RATE * nullSampleCount)];
    long confirmedCount = trueScores.stream().filter(score -> score > threshold).count();
    return new Score((double) confirmedCount / queries.size(), FALSE_POSITIVE_RATE, queries.size());
  }

  /**
   * Draws a fetch of about the same time, which the provider knows. After a bulk load, the ages of
   * any round's cover give away that time, and would tell a query from a fetch of another time
   * whatever its record. A fetch that overlaps the query has some of its reads, so it is excluded.
   */
  private KnownFetch drawOtherFetch(KnownFetch query) {
    int index = Collections.binarySearch(fetchesByRound, query, ROUND_ORDER);
    int neighborCount =
        Math.max(
            MIN_NEIGHBOR_COUNT + query.ages.length / query.correctReads.cardinality(),
            (int) (NEIGHBOR_FRACTION * fetchesByRound.size()));
    int start = Math.max(0, index - neighborCount);
    int end = Math.min(fetchesByRound.size(), index + neighborCount + 1);
    return Stream.generate(() -> fetchesByRound.get(random.nextInt(start, end)))
        .filter(other -> !other.overlapsFetch(query))
        .findFirst()
        .orElseThrow();
  }

  /** Weighs the hypothesis that a fetch is of a known record against that of any other record. */
  private final class FetchClassifier {
    private final LagScale scale;
    private final RatioEstimator lagRatios = new RatioEstimator();
    private final RatioEstimator ageRatios = new RatioEstimator();

    FetchClassifier(LagScale scale, List<KnownFetch> trainingQueries, int nullSampleCount) {
      this.scale = scale;
      for (KnownFetch query : trainingQueries) {
        query.correctReads.stream()
            .forEach(index -> lagRatios.addPositive(describeLag(scale, query, query.ages[index])));
      }
      for (int sample = 0; sample < nullSampleCount; sample++) {
        KnownFetch query = trainingQueries.get(sample % trainingQueries.size());
        KnownFetch other = drawOtherFetch(query);
        other.correctReads.stream()
            .forEach(index -> ageRatios.addPositive(describeAge(other.ages[index])));
        for (int age : other.ages) {
          lagRatios.addNegative(describeLag(scale, query, age));
          ageRatios.addNegative(describeAge(age));
        }
      }
    }

    /** Returns the log likelihood ratio that the reads of {@code observed} fetch {@code query}. */
    double computeLogRatio(KnownFetch query, KnownFetch observed) {
      int pageCount =
          Math.min(query.correctReads.cardinality(), observed.correctReads.cardinality());
      double knownLikelihood =
          sumSubsetProducts(
              observed.ages,
              pageCount,
              age -> lagRatios.estimateRatio(describeLag(scale, query, age)));
      double otherLikelihood =
          sumSubsetProducts(
              observed.ages, pageCount, age -> ageRatios.estimateRatio(describeAge(age)));
      return Math.log(knownLikelihood) - Math.log(otherLikelihood);
    }
  }

  /** Sums the product of the ratios over every subset of {@code subsetSize} reads. */
  private static double sumSubsetProducts(
      int[] ages, int subsetSize, IntToDoubleFunction ratioByAge) {
    double[] sumsBySize = new double[subsetSize + 1];
    sumsBySize[0] = 1;
    for (int age : ages) {
      double ratio = ratioByAge.applyAsDouble(age);
      for (int size = subsetSize; size > 0; size--) {
        sumsBySize[size] += ratio * sumsBySize[size - 1];
      }
    }
    return sumsBySize[subsetSize];
  }
}
