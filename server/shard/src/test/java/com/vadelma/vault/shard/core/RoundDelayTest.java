package com.vadelma.vault.shard.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundDelayTest {
  private final RoundDelay delay = new RoundDelay(6_000_000);

  private long recordRounds(int roundCount, long commitMillis) {
    for (int round = 0; round < roundCount; round++) {
      delay.recordCommitTime(commitMillis * 1_000_000);
    }
    return Math.round(delay.getNanos() / 1e6);
  }

  @Test
  void followsTheCommitTimeBetweenTheSettingAndAThirdMore() {
    assertThat(recordRounds(200, 2)).isEqualTo(6);
    assertThat(recordRounds(200, 9)).isEqualTo(7);
    assertThat(recordRounds(200, 100)).isEqualTo(8);
    assertThat(recordRounds(200, 2)).isEqualTo(6);
  }

  @Test
  void oneStalledRoundBarelyChangesTheDelay() {
    assertThat(recordRounds(1, 1000)).isEqualTo(6);
  }
}
