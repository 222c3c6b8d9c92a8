package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderSilenceDetectorTest {
  private final LeaderSilenceDetector detector = new LeaderSilenceDetector();

  @Test
  void silenceIsCountedFromTheEndOfTheLastAppend() {
    detector.startAppend();
    recordFollowerTicks(2 * LeaderSilenceDetector.TIMEOUT_TICKS);
    detector.finishAppend();
    recordFollowerTicks(LeaderSilenceDetector.TIMEOUT_TICKS - 1);
    assertThat(detector.isLeaderSilent()).isFalse();
    recordFollowerTicks(1);
    assertThat(detector.isLeaderSilent()).isTrue();
    detector.startAppend();
    assertThat(detector.isLeaderSilent()).isFalse();
  }

  @Test
  void leaderReportsNoSilence() {
    recordFollowerTicks(LeaderSilenceDetector.TIMEOUT_TICKS);
    detector.recordTick(true);
    assertThat(detector.isLeaderSilent()).isFalse();
  }

  private void recordFollowerTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      detector.recordTick(false);
    }
  }
}
