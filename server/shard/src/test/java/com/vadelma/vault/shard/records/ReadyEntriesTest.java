package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadyEntriesTest {
  @Test
  void readyEntriesAgreeWithALinearScan() {
    var random = new Random(1);
    var ready = new ReadyEntries<byte[]>();
    List<byte[]> model = new ArrayList<>();
    for (int step = 0; step < 5000; step++) {
      if (random.nextInt(5) < 2) {
        model.add(new byte[1 + random.nextInt(100)]);
        ready.addEntry(model.getLast(), model.getLast().length);
        continue;
      }
      int maxSize = random.nextInt(110);
      boolean bestFit = random.nextBoolean();
      byte[] expected =
          model.stream()
              .filter(entry -> !bestFit || entry.length <= maxSize)
              .reduce((older, newer) -> bestFit && newer.length > older.length ? newer : older)
              .orElse(null);
      assertThat(bestFit ? ready.pollBestFit(maxSize) : ready.pollOldest()).isSameAs(expected);
      model.remove(expected);
      assertThat(ready.getTotalBytes())
          .isEqualTo(model.stream().mapToLong(entry -> entry.length).sum());
    }
  }
}
