package com.vadelma.vault.shard.store.extents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PadQueueTest {
  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 31) - 50_000, (5L << 32) - 50_000})
  void matchesASortedMapWhileTheLowBitsOverflow(long origin) {
    var random = new SplittableRandom(origin);
    var queue = new PadQueue();
    var slotsByDue = new TreeMap<Long, Long>();
    for (int step = 0; step < 5000; step++) {
      long due = origin + random.nextInt(100_000);
      long slot = origin + random.nextInt(100_000);
      if (slotsByDue.putIfAbsent(due, slot) == null) {
        queue.addPad(due, slot);
      }
      if (step % 500 == 499) {
        queue.removeSlotsIf(queued -> queued % 3 == 0);
        slotsByDue.values().removeIf(queued -> queued % 3 == 0);
      } else if (random.nextBoolean()) {
        assertThat(queue.removeFirst()).isEqualTo(slotsByDue.pollFirstEntry().getValue());
      }
      assertThat(queue.size()).isEqualTo(slotsByDue.size());
    }
  }
}
