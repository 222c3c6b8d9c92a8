package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  @Test
  void warmUpShardServesRecords() throws InterruptedException {
    assertThat(LeaderWarmUp.warmUpLeader()).isGreaterThan(5000);
  }
}
