package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotQueueTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 2000, 30_000})
  void matchesLinkedHashSetAndSnapshotIgnoresLaterChanges(int slotCount) throws IOException {
    var random = new Random(slotCount);
    var queue = new SlotQueue();
    char[] blockIds = new char[slotCount];
    var expected = new LongLinkedOpenHashSet();
    for (int round = 0; round < 10; round++) {
      Snapshot snapshot = queue.createSnapshot();
      long[] expectedInSnapshot = expected.toLongArray();
      for (int step = 0; step < 5000; step++) {
        long slot =
            random.nextInt(5) == 0 && !queue.isEmpty()
                ? queue.getFirst()
                : random.nextInt(slotCount);
        if (random.nextBoolean()) {
          if (expected.add(slot)) {
            blockIds[(int) slot] = queue.add(slot);
          }
        } else {
          assertThat(queue.remove(slot, blockIds[(int) slot])).isEqualTo(expected.remove(slot));
        }
      }
      var bytes = new ByteArrayOutputStream();
      snapshot.writeTo(new DataOutputStream(bytes));

      assertThat(queue.toArray(queue.size())).isEqualTo(expected.toLongArray());
      assertThat(
              SlotQueue.readSlots(
                  new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()))))
          .isEqualTo(expectedInSnapshot);
    }
  }
}
