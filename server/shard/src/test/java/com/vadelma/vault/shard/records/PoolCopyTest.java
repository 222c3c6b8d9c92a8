package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PoolCopyTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final PoolCopy copy = new PoolCopy();
  private final List<PoolCopy.Entry> expected = new ArrayList<>();
  private long nextVersion;

  /** The larger burst overflows the queue. */
  @ParameterizedTest(name = "a burst of {0} changes")
  @ValueSource(ints = {100, 4 * PoolCopy.MAX_QUEUED_ENTRIES})
  void streamWithoutABacklogHasSentEveryEntry(int burstSize) {
    var sent = new HashSet<PoolCopy.Entry>();
    for (int changeCount : new int[] {5000, burstSize}) {
      changeEntries(changeCount);
      boolean hasBacklog = true;
      while (hasBacklog) {
        changeEntries(20);
        var update = new ArrayList<PoolCopy.Entry>();
        hasBacklog = copy.takeUnsentEntries(100, Integer.MAX_VALUE, update);
        sent.addAll(update);
        assertThat(update).hasSizeLessThanOrEqualTo(100).allMatch(this::isPresent);
      }

      assertThat(expected).allMatch(sent::contains).allMatch(this::isPresent);
      assertThat(copy.streamEntries().count()).isEqualTo(expected.size());
    }
  }

  private boolean isPresent(PoolCopy.Entry entry) {
    return copy.findEntry(entry.sourceSlot(), entry.tag(), entry.body().version(), 0) != null;
  }

  private void changeEntries(int count) {
    for (int index = 0; index < count; index++) {
      if (expected.size() > 1 && random.nextInt(3) == 0) {
        PoolCopy.Entry last = expected.removeLast();
        PoolCopy.Entry entry = expected.set(random.nextInt(expected.size()), last);
        assertThat(isPresent(entry)).isTrue();
        copy.removeEntry(entry.sourceSlot(), entry.body().version(), 0, Slots.NONE);
        assertThat(isPresent(entry)).isFalse();
      } else {
        var body = new PageEntry(new byte[1], nextVersion++, 0, new byte[1]);
        expected.add(new PoolCopy.Entry(new RecordTag(nextVersion, 0), body, nextVersion / 3));
        copy.addEntry(expected.getLast());
        copy.addEntry(expected.getLast());
      }
    }
  }
}
