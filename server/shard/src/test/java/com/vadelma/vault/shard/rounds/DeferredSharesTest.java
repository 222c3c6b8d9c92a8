package com.vadelma.vault.shard.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeferredSharesTest {
  private static final int ROUND_PAGES = 8;
  private static final int PAGE_COUNT = 4000;

  private long nowNanos;
  private final DeferredShares shares = new DeferredShares(new SplittableRandom(1), () -> nowNanos);

  @Test
  void roundsKeepTheirSizeAndUrgentSharesAndEveryShareIsReadOnce() {
    var readSlots = new LongArrayList();
    shares.exchangeShares(0, listSlots(0, DeferredShares.POOL_SIZE), _ -> false, 0);
    for (long first = DeferredShares.POOL_SIZE; first < PAGE_COUNT; first += ROUND_PAGES) {
      long newSlot = first;
      long deferredSlot = shares.streamPages().max().orElseThrow();
      LongList round =
          shares.exchangeShares(
              0,
              listSlots(first, ROUND_PAGES),
              slot -> slot == newSlot || slot == deferredSlot,
              ROUND_PAGES);
      assertThat(round.toLongArray()).hasSize(ROUND_PAGES).contains(newSlot, deferredSlot);
      readSlots.addAll(round);
    }
    assertThat(shares.streamPages()).hasSize(DeferredShares.POOL_SIZE);
    readSlots.addAll(shares.exchangeShares(0, LongList.of(), _ -> true, 0));
    assertThat(readSlots.longStream().sorted().toArray())
        .isEqualTo(listSlots(0, PAGE_COUNT).toLongArray());
  }

  @Test
  void oldSharesAreDrawnFirstAndThenNeedAFlush() {
    shares.exchangeShares(0, listSlots(0, DeferredShares.POOL_SIZE), _ -> false, 0);
    nowNanos = DeferredShares.MAX_DELAY_NANOS;
    assertThat(shares.exchangeShares(0, listSlots(100, 3), _ -> false, 3).toLongArray())
        .containsExactly(0, 1, 2);
    assertThat(shares.needsFlush()).isFalse();
    nowNanos++;
    assertThat(shares.needsFlush()).isTrue();
  }

  private static LongList listSlots(long first, int count) {
    return LongArrayList.toList(LongStream.range(first, first + count));
  }
}
