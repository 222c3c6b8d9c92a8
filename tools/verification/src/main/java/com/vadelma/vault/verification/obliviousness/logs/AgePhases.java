package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.verification.obliviousness.Score;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The workload and the statistic of the label-age test. Each pair of phases has, in random order,
 * one that fetches records which were fetched shortly before, and one that fetches records which
 * never were. The statistic is the difference between the ages of the labels that rounds read.
 */
public final class AgePhases {
  /** A record fits in one block. */
  public static final int RECORD_BYTES = 880;

  public static final Duration PHASE_DURATION = Duration.ofMillis(100);

  private static final int FETCHES_PER_PHASE = 60;

  /** A recent record was fetched this many pairs ago, so that its step has left the window. */
  private static final int REUSE_DISTANCE = 8;

  /** Sends the fetches of one phase. */
  public interface PhaseRunner {
    /**
     * Takes at least {@link #PHASE_DURATION}, and returns the time of its start in microseconds.
     */
    long runPhase(int[] records);
  }

  private record Pair(long recentStartMicros, long unusedStartMicros) {}

  private final List<Pair> pairs = new ArrayList<>();

  /** Runs the phases on the records that were stored first, since the last are still cached. */
  public AgePhases(int pairCount, long seed, PhaseRunner runner) {
    var random = new Random(seed);
    int usedCount = (pairCount + REUSE_DISTANCE) * FETCHES_PER_PHASE;
    var records = new IntArrayList(IntStream.range(0, usedCount).toArray());
    IntLists.shuffle(records, random);
    IntFunction<int[]> getGroup =
        group ->
            records
                .subList(group * FETCHES_PER_PHASE, (group + 1) * FETCHES_PER_PHASE)
                .toIntArray();
    for (int group = 0; group < REUSE_DISTANCE; group++) {
      runner.runPhase(getGroup.apply(group));
      runner.runPhase(new int[0]);
    }
    for (int pair = 0; pair < pairCount; pair++) {
      int[] recent = getGroup.apply(pair);
      int[] unused = getGroup.apply(pair + REUSE_DISTANCE);
      boolean isRecentFirst = random.nextBoolean();
      long firstMicros = runner.runPhase(isRecentFirst ? recent : unused);
      long secondMicros = runner.runPhase(isRecentFirst ? unused : recent);
      pairs.add(
          isRecentFirst
              ? new Pair(firstMicros, secondMicros)
              : new Pair(secondMicros, firstMicros));
    }
  }

  /**
   * Returns the mean difference of the logarithmic ages. Without a leak, the random order makes the
   * sign of each pair's difference random.
   *
   * @param logAgesByMicros for the time of each round's get, the logarithm of each slot's age
   */
  Score compareAges(NavigableMap<Long, DoubleList> logAgesByMicros) {
    double[] differences =
        pairs.stream()
            .mapToDouble(
                pair ->
                    computeMean(logAgesByMicros, pair.recentStartMicros)
                        - computeMean(logAgesByMicros, pair.unusedStartMicros))
            .filter(Double::isFinite)
            .toArray();
    double squareSum = Arrays.stream(differences).map(value -> value * value).sum();
    int count = differences.length;
    return new Score(
        Arrays.stream(differences).sum() / count, 0, Math.sqrt(squareSum) / count, count);
  }

  private static double computeMean(NavigableMap<Long, DoubleList> values, long startMicros) {
    long endMicros = startMicros + TimeUnit.MICROSECONDS.convert(PHASE_DURATION);
    return values.subMap(startMicros, endMicros).values().stream()
        .flatMapToDouble(DoubleList::doubleStream)
        .average()
        .orElse(Double.NaN);
  }
}
