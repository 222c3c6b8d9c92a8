package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
  private static final List<String> MEMBERS = List.of("g0", "g1", "g2");
  private static final long LARGE_BYTES = 250 << 20;
  private static final Duration MAX_DELAY = Duration.ofHours(1);

  @Test
  void fullShardReplaysAtMostOneIntervalAndALargerOneAnEighthOfItsCheckpoint() {
    assertThat(CheckpointSchedule.computeDueBytes(64 << 20, 400 << 20)).isEqualTo(64 << 20);
    assertThat(CheckpointSchedule.computeDueBytes(64 << 20, 1600 << 20)).isEqualTo(200 << 20);
  }

  @Test
  void checkpointsThatAreDueTogetherStartAtLeastTwelveSecondsApart() {
    for (long dueMillis = 0; dueMillis < 90_000; dueMillis += 700) {
      long[] startMillis = findStartTimes(dueMillis, LARGE_BYTES, MAX_DELAY);

      assertThat(startMillis[1] - startMillis[0]).isGreaterThanOrEqualTo(12_000);
      assertThat(startMillis[2] - startMillis[1]).isGreaterThanOrEqualTo(12_000);
      assertThat(startMillis[2] - dueMillis).isLessThan(45_000);
    }
  }

  @Test
  void smallCheckpointOrShortErasurePeriodCausesNoDelay() {
    assertThat(findStartTimes(5000, 1 << 20, MAX_DELAY)).containsOnly(5000);
    assertThat(findStartTimes(5000, LARGE_BYTES, Duration.ofSeconds(44))).containsOnly(5000);
  }

  private static long[] findStartTimes(long dueMillis, long checkpointBytes, Duration maxDelay) {
    return MEMBERS.stream()
        .mapToLong(
            member ->
                LongStream.iterate(dueMillis, millis -> millis + 100)
                    .filter(
                        millis ->
                            CheckpointSchedule.allowsStart(
                                MEMBERS, member, checkpointBytes, maxDelay, millis))
                    .findFirst()
                    .orElseThrow())
        .sorted()
        .toArray();
  }
}
