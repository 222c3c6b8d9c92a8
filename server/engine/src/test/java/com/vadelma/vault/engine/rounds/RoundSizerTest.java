package com.vadelma.vault.engine.rounds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundSizerTest {
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(6);

  private final RoundSizer sizer = new RoundSizer(0, DELAY_NANOS, 0);
  private long nowNanos;
  private long missedCount;
  private int waitingCount;
  private boolean isStalled;

  /** Returns the reading steps of the next round delay, in which {@code count} blocks miss. */
  private int runDelay(int count) {
    nowNanos += DELAY_NANOS;
    missedCount += count;
    waitingCount += count;
    int steps = sizer.computeReadingSteps(nowNanos, missedCount, waitingCount);
    waitingCount = Math.max(0, waitingCount - (isStalled ? 0 : steps));
    return steps;
  }

  private List<Integer> runDelays(int delayCount, int missesPerDelay) {
    return IntStream.range(0, delayCount).mapToObj(_ -> runDelay(missesPerDelay)).toList();
  }

  private void runSeconds(int seconds, int missesPerDelay) {
    runDelays((int) (SECONDS.toNanos(seconds) / DELAY_NANOS), missesPerDelay);
  }

  @Test
  void quietShardHasARoundInEveryThirdDelayAfterOnePeriod() {
    assertThat(runDelays(6, 1)).containsOnly(8);
    runSeconds(31, 1);

    assertThat(runDelays(6, 1)).containsExactlyInAnyOrder(8, 8, 0, 0, 0, 0);
  }

  @Test
  void chartDoesNotChangeTheRoundsOfAQuietShard() {
    runSeconds(31, 0);
    List<Integer> expectedRounds = runDelays(120, 0);
    waitingCount = 250;
    missedCount += 250;

    assertThat(runDelays(120, 0)).isEqualTo(expectedRounds);
    assertThat(waitingCount).isZero();
  }

  /** The use may end at any point of a period, and the pause may be of any length. */
  @ParameterizedTest
  @CsvSource({"1700, 2", "1700, 60", "5010, 2", "5010, 60"})
  void chartAfterAPauseDoesNotChangeTheRounds(int usedDelayCount, int pauseSeconds) {
    var withoutChart = new RoundSizerTest();
    for (RoundSizerTest run : List.of(this, withoutChart)) {
      run.runDelays(usedDelayCount, 0);
      run.nowNanos += SECONDS.toNanos(pauseSeconds);
    }
    waitingCount = 82;
    missedCount += 82;

    assertThat(runDelays(6000, 0)).isEqualTo(withoutChart.runDelays(6000, 0));
  }

  @Test
  void chartDuringAStallDoesNotChangeTheRounds() {
    var withoutChart = new RoundSizerTest();
    runSeconds(31, 0);
    withoutChart.runSeconds(31, 0);
    waitingCount = 250;
    missedCount += 250;
    for (RoundSizerTest run : List.of(this, withoutChart)) {
      run.isStalled = true;
      run.runSeconds(3, 0);
      run.isStalled = false;
    }

    assertThat(runDelays(6000, 0)).isEqualTo(withoutChart.runDelays(6000, 0));
    assertThat(waitingCount).isZero();
  }

  @Test
  void backlogOfOneSecondEndsTheSpacing() {
    runSeconds(31, 0);
    runSeconds(2, 4);

    assertThat(runDelays(6, 4)).containsOnly(8);
    assertThat(waitingCount).isZero();
  }

  @Test
  void roundsShrinkSoonAfterALoadButNotWhenItHalves() {
    runSeconds(61, 60);
    assertThat(runDelays(6, 60)).containsOnly(80);
    runSeconds(5, 30);
    assertThat(runDelays(6, 30)).containsOnly(80);

    runSeconds(4, 0);
    assertThat(runDelays(6, 0)).containsOnly(16);
  }

  @Test
  void burstEndsWithEqualRoundsWhateverIsLeft() {
    runSeconds(31, 0);
    for (int blockCount : List.of(257, 383)) {
      assertThat(runDelay(blockCount)).isEqualTo(128);
      assertThat(runDelays(2, 0)).containsOnly(128);
      assertThat(waitingCount).isZero();
      assertThat(runDelays(3, 0)).containsExactlyInAnyOrder(8, 0, 0);
    }
  }
}
