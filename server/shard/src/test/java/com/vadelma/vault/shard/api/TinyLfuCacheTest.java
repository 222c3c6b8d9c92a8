package com.vadelma.vault.shard.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.RecordTag;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TinyLfuCacheTest {
  private static final int RECORD_BYTES = 1000;
  private static final int RECORD_COUNT = 640;
  private static final int CAPACITY_BYTES = RECORD_COUNT * RECORD_BYTES;

  private final TinyLfuCache cache = new TinyLfuCache(CAPACITY_BYTES);

  @Test
  void recordsAndReservationsTogetherStayWithinTheCapacity() {
    var random = new SplittableRandom(1);
    List<RecordCache.Reservation> reservations =
        List.of(cache.createReservation(), cache.createReservation());
    int[] usedBytes = new int[reservations.size()];
    for (int step = 0; step < 200; step++) {
      int index = random.nextInt(usedBytes.length);
      usedBytes[index] =
          Math.clamp(
              (long) usedBytes[index] + random.nextInt(-30_000, 35_000), 0, CAPACITY_BYTES / 2);
      reservations.get(index).setUsedBytes(usedBytes[index]);
      int freeBytes = CAPACITY_BYTES - usedBytes[0] - usedBytes[1];

      assertThat(countCachedBytes()).isLessThanOrEqualTo(freeBytes);
      fillCache();
      assertThat(countCachedBytes()).isBetween(freeBytes - CAPACITY_BYTES / 15, freeBytes);
    }
  }

  @Test
  void cancelledReservationReturnsItsMemoryAndItsShare() {
    RecordCache.Reservation cancelled = cache.createReservation();
    RecordCache.Reservation remaining = cache.createReservation();
    cancelled.setUsedBytes(2L * CAPACITY_BYTES);
    fillCache();
    assertThat(countCachedBytes()).isZero();
    assertThat(remaining.getFairShareBytes()).isEqualTo(CAPACITY_BYTES / 2);

    cancelled.cancel();
    fillCache();

    assertThat(countCachedBytes()).isEqualTo(CAPACITY_BYTES);
    assertThat(remaining.getFairShareBytes()).isEqualTo(CAPACITY_BYTES);
  }

  private void fillCache() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      cache.put(
          new RecordTag(index, 0),
          new Outcome.Found(1, new byte[0], new byte[RECORD_BYTES], MediaType.NONE));
    }
  }

  private int countCachedBytes() {
    return RECORD_BYTES
        * (int)
            IntStream.range(0, RECORD_COUNT)
                .filter(index -> cache.get(new RecordTag(index, 0)) != null)
                .count();
  }
}
