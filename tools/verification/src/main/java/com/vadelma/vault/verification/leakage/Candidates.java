package com.vadelma.vault.verification.leakage;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.booleans.BooleanArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The possible guesses of a linking test, and the classifier that chooses among them.
 *
 * <p>A candidate has one discrete feature for each of several classifiers. Its score is a lower
 * confidence bound on the success rate of that feature in the other half of the candidates, so no
 * guess is trained on itself. The test's result is that of its best classifier.
 */
final class Candidates {
  static final int TOP_GUESS_COUNT = 500;
  private static final int MIN_QUERY_COUNT = 50;
  private static final double CONFIDENCE_FACTOR = 0.9;

  private final Random random;
  private final List<LongArrayList> featureColumns = new ArrayList<>();
  private final BooleanArrayList correctFlags = new BooleanArrayList();
  private final IntArrayList queries = new IntArrayList();

  Candidates(Random random) {
    this.random = random;
  }

  /** Combines discrete values into one feature. */
  static long combineFeatures(long... values) {
    long code = 0;
    for (long value : values) {
      code = HashCommon.murmurHash3(code + value) + 1;
    }
    return code;
  }

  /** Maps a signed value to one of {@code resolution} buckets per doubling; 0 has its own. */
  static int computeBucket(long value, double resolution) {
    double logarithm = Math.log1p((double) Math.abs(value)) / Math.log(2);
    return Long.signum(value) * (int) Math.ceil(resolution * logarithm - 1e-9);
  }

  static int computeBucket(long value) {
    return computeBucket(value, 1);
  }

  /** Adds a candidate answer to {@code query}. Queries must be added in ascending order. */
  void addCandidate(int query, boolean isCorrect, long... features) {
    while (featureColumns.size() < features.length) {
      featureColumns.add(new LongArrayList());
    }
    for (int i = 0; i < features.length; i++) {
      featureColumns.get(i).add(features[i]);
    }
    correctFlags.add(isCorrect);
    queries.add(query);
  }

  /** Scores the 500 most confident guesses. The folds are the first and the second half. */
  Score scoreTopGuesses(double chance) {
    int size = queries.size();
    if (size < TOP_GUESS_COUNT) {
      return Score.TOO_FEW_SAMPLES;
    }
    long bestHitCount = 0;
    for (LongArrayList features : featureColumns) {
      double[] scores = predictScores(features, row -> row < size / 2);
      int[] rows = IntArrays.shuffle(IntStream.range(0, size).toArray(), random);
      IntArrays.stableSort(rows, (first, second) -> Double.compare(scores[second], scores[first]));
      long hitCount =
          IntStream.of(rows).limit(TOP_GUESS_COUNT).filter(correctFlags::getBoolean).count();
      bestHitCount = Math.max(bestHitCount, hitCount);
    }
    return new Score((double) bestHitCount / TOP_GUESS_COUNT, chance, TOP_GUESS_COUNT);
  }

  /** Scores one guess for each query. Chance is a uniform guess among the same candidates. */
  Score scoreQueries() {
    return featureColumns.stream()
        .map(features -> predictScores(features, row -> queries.getInt(row) % 2 == 0))
        .map(this::scoreQueries)
        .max(Comparator.comparingDouble(Score::success))
        .orElse(Score.TOO_FEW_SAMPLES);
  }

  /** A tie counts as the expected success of a random choice among the tied candidates. */
  private Score scoreQueries(double[] scores) {
    double hitSum = 0;
    double chanceSum = 0;
    int queryCount = 0;
    for (int start = 0, end = 0; start < scores.length; start = end) {
      while (end < scores.length && queries.getInt(end) == queries.getInt(start)) {
        end++;
      }
      double best = IntStream.range(start, end).mapToDouble(row -> scores[row]).max().orElseThrow();
      hitSum += computeSuccessRate(IntStream.range(start, end).filter(row -> scores[row] == best));
      chanceSum += computeSuccessRate(IntStream.range(start, end));
      queryCount++;
    }
    return queryCount < MIN_QUERY_COUNT
        ? Score.TOO_FEW_SAMPLES
        : new Score(hitSum / queryCount, chanceSum / queryCount, queryCount);
  }

  /** Returns the fraction of all candidates that are correct. */
  double computeBaseRate() {
    return computeSuccessRate(IntStream.range(0, queries.size()));
  }

  private double computeSuccessRate(IntStream rows) {
    return rows.map(row -> correctFlags.getBoolean(row) ? 1 : 0).average().orElse(0);
  }

  private double[] predictScores(LongArrayList features, IntPredicate isInFirstFold) {
    Long2IntOpenHashMap[] totals = {new Long2IntOpenHashMap(), new Long2IntOpenHashMap()};
    Long2IntOpenHashMap[] hits = {new Long2IntOpenHashMap(), new Long2IntOpenHashMap()};
    double[] scores = new double[features.size()];
    for (int row = 0; row < scores.length; row++) {
      int fold = isInFirstFold.test(row) ? 0 : 1;
      totals[fold].addTo(features.getLong(row), 1);
      hits[fold].addTo(features.getLong(row), correctFlags.getBoolean(row) ? 1 : 0);
    }
    for (int row = 0; row < scores.length; row++) {
      int otherFold = isInFirstFold.test(row) ? 1 : 0;
      int hitCount = hits[otherFold].get(features.getLong(row));
      int total = totals[otherFold].get(features.getLong(row));
      scores[row] = (hitCount - CONFIDENCE_FACTOR * Math.sqrt(hitCount)) / (total + 1);
    }
    return scores;
  }
}
