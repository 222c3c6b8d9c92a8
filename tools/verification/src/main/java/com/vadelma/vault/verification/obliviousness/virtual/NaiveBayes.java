package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Score;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Learns from labelled trials which of several candidates is the true one. A candidate is a list of
 * features, and its score is the sum of their logarithmic likelihood ratios.
 */
final class NaiveBayes {
  private static final int TYPE_BITS = 3;
  private static final int TIER_BITS = 3;
  private static final int CONTEXT_BITS = 6;
  private static final int VALUE_BITS = 7;
  private static final int FEATURE_COUNT = 1 << (TYPE_BITS + TIER_BITS + CONTEXT_BITS + VALUE_BITS);

  /** A feature that separates the classes less well is damped, or noise would drown the rest. */
  private static final double MIN_STANDARD_ERRORS = 2.5;

  private static final double DAMPING_FACTOR = 0.1;

  private static final double PRIOR_COUNT = 2;
  private static final int MIN_FALSE_POSITIVE_COUNT = 5;

  /** The first {@code trueCount} of {@code candidates} are true, and at least one is not. */
  record Trial(List<int[]> candidates, int trueCount) {
    static Trial ofPair(int[] trueFeatures, int[] falseFeatures) {
      return new Trial(List.of(trueFeatures, falseFeatures), 1);
    }
  }

  private final float[] weights = new float[FEATURE_COUNT];
  private final SplittableRandom tieBreaker = new SplittableRandom(1);

  /** Packs one feature. {@code context} and {@code value} are clamped to their fields. */
  static int packFeature(int type, int tier, int context, int value) {
    int prefix =
        (type << TIER_BITS | tier) << CONTEXT_BITS
            | Math.clamp(context, 0, (1 << CONTEXT_BITS) - 1);
    return prefix << VALUE_BITS | Math.clamp(value, 0, (1 << VALUE_BITS) - 1);
  }

  /** Returns a bin of {@code value}, with two bins per power of two and 64 for zero. */
  static int computeLogBin(long value) {
    return 64 + Long.signum(value) * (int) (2 * Math.log(1.0 + Math.abs(value)) / Math.log(2));
  }

  /** Trains on the first half of {@code samples}. */
  <T> NaiveBayes(List<T> samples, Function<T, @Nullable Trial> createTrial) {
    double[] trueCounts = new double[FEATURE_COUNT];
    double[] falseCounts = new double[FEATURE_COUNT];
    for (T sample : samples.subList(0, samples.size() / 2)) {
      Trial trial = createTrial.apply(sample);
      for (int index = 0; trial != null && index < trial.candidates.size(); index++) {
        boolean isTrue = index < trial.trueCount;
        double amount =
            isTrue ? 1 : (double) trial.trueCount / (trial.candidates.size() - trial.trueCount);
        for (int feature : trial.candidates.get(index)) {
          (isTrue ? trueCounts : falseCounts)[feature] += amount;
        }
      }
    }
    for (int feature = 0; feature < FEATURE_COUNT; feature++) {
      double trueCount = trueCounts[feature] + PRIOR_COUNT;
      double falseCount = falseCounts[feature] + PRIOR_COUNT;
      boolean isSignificant =
          Math.abs(trueCount - falseCount)
              > MIN_STANDARD_ERRORS * Math.sqrt(trueCount + falseCount);
      weights[feature] =
          (float) ((isSignificant ? 1 : DAMPING_FACTOR) * Math.log(trueCount / falseCount));
    }
  }

  /** Returns the samples on which a classifier of {@code samples} was not trained. */
  static <T> List<T> selectTestSamples(List<T> samples) {
    return samples.subList(samples.size() / 2, samples.size());
  }

  double computeScore(int[] features) {
    double score = 1e-6 * tieBreaker.nextDouble();
    for (int feature : features) {
      score += weights[feature];
    }
    return score;
  }

  boolean selectsTrueCandidate(Trial trial) {
    double[] scores = trial.candidates.stream().mapToDouble(this::computeScore).toArray();
    return Arrays.stream(scores, 0, trial.trueCount).max().orElseThrow()
        > Arrays.stream(scores, trial.trueCount, scores.length).max().orElseThrow();
  }

  /** Returns how often a classifier selects a true candidate, against a uniform guess. */
  static <T> Score measureSelection(List<T> samples, Function<T, @Nullable Trial> createTrial) {
    var classifier = new NaiveBayes(samples, createTrial);
    int trialCount = 0;
    double successCount = 0;
    double chanceSum = 0;
    double variance = 0;
    for (T sample : selectTestSamples(samples)) {
      Trial trial = createTrial.apply(sample);
      if (trial != null) {
        double chance = (double) trial.trueCount / trial.candidates.size();
        trialCount++;
        successCount += classifier.selectsTrueCandidate(trial) ? 1 : 0;
        chanceSum += chance;
        variance += chance * (1 - chance);
      }
    }
    return new Score(
        successCount / trialCount,
        chanceSum / trialCount,
        Math.sqrt(variance) / trialCount,
        trialCount);
  }

  /**
   * Returns, for trials with one true and one false candidate, the rate of right choices and the
   * true-positive rate at each false-positive rate for which there are enough trials.
   */
  static <T> List<Finding> measureConfirmation(
      Check check, String subject, List<T> samples, Function<T, @Nullable Trial> createTrial) {
    var classifier = new NaiveBayes(samples, createTrial);
    var trueScores = new DoubleArrayList();
    var falseScores = new DoubleArrayList();
    double successCount = 0;
    for (T sample : selectTestSamples(samples)) {
      Trial trial = Objects.requireNonNull(createTrial.apply(sample));
      trueScores.add(classifier.computeScore(trial.candidates.get(0)));
      falseScores.add(classifier.computeScore(trial.candidates.get(1)));
      successCount += trueScores.topDouble() > falseScores.topDouble() ? 1 : 0;
    }
    int count = trueScores.size();
    var findings = new ArrayList<Finding>();
    findings.add(
        new Score(successCount / count, 0.5, 0.5 / Math.sqrt(count), count)
            .toFinding(check, subject + ", one of two"));
    falseScores.sort(null);
    for (String percentage : List.of("1", "0.1")) {
      int falseCount = (int) (count * Double.parseDouble(percentage) / 100);
      if (falseCount >= MIN_FALSE_POSITIVE_COUNT) {
        double threshold = falseScores.getDouble(count - 1 - falseCount);
        double trueCount = trueScores.doubleStream().filter(score -> score > threshold).count();
        findings.add(
            new Score(
                    trueCount / count,
                    (double) falseCount / count,
                    Math.sqrt(trueCount + falseCount) / count,
                    count)
                .toFinding(check, subject + ", at " + percentage + "% false positives"));
      }
    }
    return findings;
  }
}
