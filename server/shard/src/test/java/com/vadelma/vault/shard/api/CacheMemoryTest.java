package com.vadelma.vault.shard.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CacheMemoryTest {
  @Test
  void leaderOfAnotherShardTakesHalfOfTheMemoryUntilItStops() {
    var memory = new CacheMemory(1000);
    memory.addLeader();
    memory.addLeader();
    assertThat(memory.getFairShareBytes(0)).isEqualTo(500);

    memory.removeLeader();
    assertThat(memory.getFairShareBytes(0)).isEqualTo(1000);
  }

  @Test
  void growingMemoryFollowsTheShardFromItsMinimumToAQuarterOfTheHeap() {
    var memory = CacheMemory.createGrowing(1000, 40_000);

    assertThat(memory.getFairShareBytes(0)).isEqualTo(1000);
    assertThat(memory.getFairShareBytes(100_000)).isEqualTo(4800);
    assertThat(memory.getFairShareBytes(1_000_000)).isEqualTo(10_000);
  }
}
