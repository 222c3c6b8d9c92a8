package com.vadelma.vault.verification.leakage;

import java.util.stream.IntStream;

/** A trace's rounds on the clock of its retired pages, whose unit is one period of the sweep. */
final class SweepTimeline {
  private final double[] times;
  private final int[] sweptRounds;

  /** For each round, the round in which the sweep passed the pages that were put in it. */
  private final int[] sweepRounds;

  SweepTimeline(ReadTrace trace) {
    int[] retiredCounts = trace.retiredCounts.toIntArray();
    int[] swept = trace.sweptRounds.toIntArray();
    double periodPages =
        IntStream.range(trace.firstRound, swept.length)
            .map(round -> retiredCounts[round] - retiredCounts[swept[round]])
            .average()
            .orElseThrow();
    sweptRounds = swept;
    times = IntStream.of(retiredCounts).mapToDouble(count -> count / periodPages).toArray();
    sweepRounds = new int[swept.length];
    int sweepRound = 0;
    for (int round = 0; round < swept.length; round++) {
      while (sweepRound < swept.length - 1 && swept[sweepRound] <= round) {
        sweepRound++;
      }
      sweepRounds[round] = sweepRound;
    }
  }

  double getTime(int round) {
    return times[round];
  }

  /** Returns the put round that the sweep has reached in {@code round}. */
  int getSweptRound(int round) {
    return sweptRounds[round];
  }

  /**
   * Returns when the delays started of an access {@code interval} rounds before {@code round}. The
   * sweep keeps the write order, so once it has passed the access by {@code margin}, that time is
   * the time of its last pass.
   */
  double findDelayStart(int round, int interval, double margin) {
    int startRound = Math.max(0, round - interval);
    while (times[startRound] + margin < times[sweptRounds[round]]) {
      startRound = sweepRounds[startRound];
    }
    return times[startRound];
  }
}
