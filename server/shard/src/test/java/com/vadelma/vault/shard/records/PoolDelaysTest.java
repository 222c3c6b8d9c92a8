package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PoolDelaysTest {
  private static final int SAMPLE_COUNT = 20_000;

  /** The second smallest of five uniform values has the distribution Beta(2, 4). */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.4, 0.6})
  void remainingDelayMatchesTheDelaysThatExceedTheElapsedTime(double elapsedTime) {
    var random = new SplittableRandom(1);
    double[] expected =
        sortSamples(
            DoubleStream.generate(() -> random.doubles(5).sorted().toArray()[1] - elapsedTime)
                .filter(delay -> delay > 0));

    double[] actual =
        sortSamples(
            DoubleStream.generate(() -> PoolDelays.drawRemainingDelay(1 - elapsedTime, random)));

    for (int rank = SAMPLE_COUNT / 20; rank < SAMPLE_COUNT; rank += SAMPLE_COUNT / 20) {
      assertThat(actual[rank]).isCloseTo(expected[rank], within(0.015 * (1 - elapsedTime)));
    }
    assertThat(actual[0]).isPositive();
    assertThat(actual[SAMPLE_COUNT - 1]).isLessThanOrEqualTo(1 - elapsedTime);
  }

  @Test
  void entriesShareADrawOnlyWithinOneFragmentIndexAndFewRetiredPages() {
    var random = new SplittableRandom(1);
    var delays = new PoolDelays();
    var neighborGaps = new DoubleSummaryStatistics();
    var fragmentGaps = new DoubleSummaryStatistics();
    var laterGaps = new DoubleSummaryStatistics();
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      double delay = delays.drawDelay(0, 1, random);
      neighborGaps.accept(Math.abs(delay - delays.drawDelay(-1, 1, random)));
      fragmentGaps.accept(Math.abs(delay - delays.drawDelay(1, 1, random)));
      delays.onPagesRetired(256);
      laterGaps.accept(Math.abs(delay - delays.drawDelay(0, 1, random)));
    }

    assertThat(neighborGaps.getMax()).isBetween(0.1, 0.15);
    // Two independent values of Beta(2, 4) differ by 0.2 on average.
    assertThat(fragmentGaps.getAverage()).isCloseTo(0.2, within(0.02));
    assertThat(laterGaps.getAverage()).isCloseTo(0.2, within(0.02));
  }

  private static double[] sortSamples(DoubleStream samples) {
    return samples.limit(SAMPLE_COUNT).sorted().toArray();
  }
}
