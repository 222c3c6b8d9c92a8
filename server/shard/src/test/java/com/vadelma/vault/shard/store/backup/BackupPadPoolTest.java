package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupPadPoolTest {
  private static final int PAGE_COUNT = 2000;

  private record Share(int slot, int provider) {}

  @Test
  void pageKeepsOnlyItsClosingShareAndNoPadJoinsTwoPages() {
    var random = new SplittableRandom(1);
    var pool = new BackupPadPool<Share>();
    IntStream.range(-32, 0).forEach(slot -> pool.addSlot(createSlot(slot)));
    var usedShares = new HashSet<Share>();
    int sameSlotCount = 0;
    for (int slot = 0; slot < PAGE_COUNT; slot++) {
      long selector = random.nextLong();
      List<Share> shares = pool.exchangePads(selector, createSlot(slot));
      assertThat(shares).extracting(Share::provider).containsExactly(0, 1, 2, 3);
      for (Share share : shares) {
        assertThat(usedShares.add(share)).as("%s is unused", share).isTrue();
        assertThat(share.slot() == slot)
            .isEqualTo(share.provider() == BackupPadPool.selectClosingProvider(selector));
      }
      sameSlotCount += shares.get(0).slot() == shares.get(1).slot() ? 1 : 0;
    }
    assertThat(sameSlotCount).isLessThan(PAGE_COUNT / 32);
  }

  private static List<Share> createSlot(int slot) {
    return IntStream.range(0, 4).mapToObj(provider -> new Share(slot, provider)).toList();
  }
}
