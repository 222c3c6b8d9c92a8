package com.vadelma.vault.shard.store.extents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PadQueueTest {
  private static final int EXTENT_COUNT = 64;
  private static final int EXTENT_SLOTS = 1000;
  private static final int GROUP_SLOTS = 250;
  private static final int PAD_COUNT = EXTENT_COUNT * EXTENT_SLOTS;
  private static final int MAX_DELAY = 16_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Extent> extents = createExtentsOfPads();
  private final PadQueue queue = new PadQueue();

  PadQueueTest() {
    for (int position = 0; position < PAD_COUNT; position += GROUP_SLOTS) {
      var range =
          new SlotRange(extents.get(position / EXTENT_SLOTS), position % EXTENT_SLOTS, GROUP_SLOTS);
      queue.addGroup(new PadGroup(range, 2, GROUP_SLOTS, position, position + MAX_DELAY, random));
    }
  }

  /** One pad is due per unit of time, so the pad of rank r is due at about r + MAX_DELAY / 2. */
  @Test
  void eachPadIsTakenOnceAfterAUniformDelay() {
    List<Long> slots = takePads(PAD_COUNT);
    assertThat(slots).doesNotHaveDuplicates();
    assertThat(queue.size()).isZero();

    int[] bucketCounts = new int[8];
    int sampleCount = PAD_COUNT - 2 * MAX_DELAY;
    for (int rank = MAX_DELAY; rank < MAX_DELAY + sampleCount; rank++) {
      long slot = slots.get(rank);
      long position =
          Slots.getExtentNumber(slot) * EXTENT_SLOTS
              + Slots.getOffset(slot) / GROUP_SLOTS * (long) GROUP_SLOTS;
      long delay = rank + (MAX_DELAY - GROUP_SLOTS) / 2 - position;
      bucketCounts[
          Math.clamp(delay * bucketCounts.length / MAX_DELAY, 0, bucketCounts.length - 1)]++;
    }
    for (int count : bucketCounts) {
      // The standard deviation of a count is 59.
      assertThat(count).isCloseTo(sampleCount / bucketCounts.length, within(300));
    }
  }

  @Test
  void suspendedPadsReturnAndRemovedPadsDoNot() {
    Extent suspended = queue.getFirstExtent();
    queue.suspendFirstExtent();
    Extent removed = queue.getFirstExtent();
    queue.suspendFirstExtent();
    queue.removeExtent(removed);
    queue.removeExtent(extents.getLast());
    queue.resumeExtents(10, _ -> false);

    assertThat(queue.size()).isEqualTo(PAD_COUNT - 3 * EXTENT_SLOTS);
    assertThat(takePads(queue.size()))
        .map(Slots::getExtentNumber)
        .doesNotContain(suspended.getNumber(), removed.getNumber(), extents.getLast().getNumber());

    queue.resumeExtents(10, _ -> true);
    assertThat(takePads(queue.size()))
        .hasSize(EXTENT_SLOTS)
        .map(Slots::getExtentNumber)
        .containsOnly(suspended.getNumber());
  }

  private List<Long> takePads(int count) {
    return Stream.generate(() -> queue.takePad(random)).limit(count).toList();
  }

  private static List<Extent> createExtentsOfPads() {
    var commands = new ArrayList<Command>();
    for (int number = 0; number < EXTENT_COUNT; number++) {
      commands.add(
          new Command.OpenExtent(
              number,
              1,
              EXTENT_SLOTS,
              new byte[1],
              new int[Slots.SHARE_COUNT][1],
              ExtentFormat.FIRST));
      for (int offset = 0; offset < EXTENT_SLOTS; offset++) {
        commands.add(new Command.AddSlot(Slots.of(number, offset), null));
      }
    }
    var directory = new Directory(512);
    directory.applyLogEntry(1, new LogEntry(1, 1, 0, 0, commands));
    return directory.getPages().getDataExtents();
  }
}
