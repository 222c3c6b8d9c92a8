package com.vadelma.vault.shard.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.RecordTag;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentedLruCacheTest {
  private static final int RECORD_BYTES = 1000;
  private static final int RECORD_COUNT = 640;
  private static final int CAPACITY_BYTES = RECORD_COUNT * RECORD_BYTES;

  private final CacheMemory memory = new CacheMemory(CAPACITY_BYTES);
  private final RecordCache cache = new SegmentedLruCache(memory);

  @Test
  void recordsAndPoolTogetherStayWithinTheCapacity() {
    var random = new SplittableRandom(1);
    RecordCache.Reservation reservation = cache.createReservation();
    for (int step = 0; step < 200; step++) {
      int freeBytes = random.nextInt(CAPACITY_BYTES);
      reservation.setUsedBytes(CAPACITY_BYTES - freeBytes);
      assertThat(countCachedBytes()).isLessThanOrEqualTo(freeBytes);
      putRecords(0, RECORD_COUNT);
      assertThat(countCachedBytes()).isBetween(freeBytes - RECORD_BYTES, freeBytes);
    }
  }

  @Test
  void leaderOfAnotherShardTakesHalfOfTheMemoryUntilItStops() {
    RecordCache.Reservation own = cache.createReservation();
    RecordCache.Reservation other = new SegmentedLruCache(memory).createReservation();
    putRecords(0, RECORD_COUNT);
    assertThat(countCachedBytes()).isEqualTo(CAPACITY_BYTES / 2);
    assertThat(own.getFairShareBytes()).isEqualTo(CAPACITY_BYTES / 2);

    other.cancel();
    putRecords(0, RECORD_COUNT);
    assertThat(countCachedBytes()).isEqualTo(CAPACITY_BYTES);
    assertThat(own.getFairShareBytes()).isEqualTo(CAPACITY_BYTES);
  }

  @Test
  void growingMemoryFollowsTheShardFromItsMinimumToAQuarterOfTheHeap() {
    var growing = CacheMemory.createGrowing(256_000_000, 4_000_000_000L);
    RecordCache.Reservation own = new SegmentedLruCache(growing).createReservation();
    assertThat(own.getFairShareBytes()).isEqualTo(256_000_000);

    own.setLiveBytes(8_000_000_000L);
    assertThat(own.getFairShareBytes()).isEqualTo(384_000_000);
    new SegmentedLruCache(growing).createReservation();
    assertThat(own.getFairShareBytes()).isEqualTo(384_000_000);
    new SegmentedLruCache(growing).createReservation();
    assertThat(own.getFairShareBytes()).isEqualTo(1_000_000_000 / 3);
  }

  @Test
  void scanEvictsNoRecordThatWasUsedTwice() {
    putRecords(0, RECORD_COUNT / 2);
    assertThat(countCachedBytes()).isEqualTo(CAPACITY_BYTES / 2);

    putRecords(RECORD_COUNT, 20 * RECORD_COUNT);

    assertThat(countCachedBytes()).isEqualTo(CAPACITY_BYTES / 2);
  }

  @Test
  void newWorkingSetIsCachedAtItsFirstUse() {
    for (int pass = 0; pass < 20; pass++) {
      putRecords(RECORD_COUNT, 2 * RECORD_COUNT);
    }

    putRecords(0, RECORD_COUNT / 2);

    assertThat(countCachedBytes()).isEqualTo(CAPACITY_BYTES / 2);
  }

  private void putRecords(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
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
