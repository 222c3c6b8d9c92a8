package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.shard.ShardFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RelocationPoolTest {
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
              .filter(entry -> entry.length <= maxSize)
              .reduce((older, newer) -> bestFit && newer.length > older.length ? newer : older)
              .orElse(null);
      assertThat(bestFit ? ready.pollBestFit(maxSize) : ready.pollFirstFit(maxSize))
          .isSameAs(expected);
      model.remove(expected);
      assertThat(ready.getTotalBytes())
          .isEqualTo(model.stream().mapToLong(entry -> entry.length).sum());
    }
  }

  @Test
  void entryThatFitsBesideNoStoreGetsAPageOfItsOwn() throws Exception {
    var fixture = new ShardFixture(1);
    var pool = new RelocationPool(fixture.createContext(), null, null);
    pool.addEntry(
        fixture.toTag(1),
        new PageEntry(new byte[1], 1, RecordLocation.WHOLE_RECORD, new byte[470]),
        0);

    // The first call ends the entry's random delay.
    pool.onPagesWritten(1000);
    assertThat(pool.getExcessPages()).isZero();
    pool.onPagesWritten(1000);
    assertThat(pool.getExcessPages()).isOne();
  }
}
