package com.vadelma.vault.simulation;

import com.vadelma.vault.bench.Bodies;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Generates one shard's log entries for stores of the benchmark's sizes, without any page data. */
final class DirectoryWorkload {
  private static final int ENTRY_OVERHEAD_BYTES = 40;
  private static final int[] REPLICAS = {0, 1, 2};

  private final SplittableRandom random = new SplittableRandom(1);
  private final int recordCount;
  private final int pageCapacity;
  private final double slotsPerRecord;
  private long sequence;
  private long storeCount;
  private long nextSlot;

  DirectoryWorkload(int recordCount, int pageCapacity, double slotsPerRecord) {
    this.recordCount = recordCount;
    this.pageCapacity = pageCapacity;
    this.slotsPerRecord = slotsPerRecord;
  }

  boolean isLoaded() {
    return storeCount >= recordCount;
  }

  /**
   * Returns the next log entry. Its stores create the records, and later replace them in that
   * order.
   */
  LogEntry createLogEntry(int newStoreCount) {
    var commands = new ArrayList<Command>();
    for (int count = 0; count < newStoreCount; count++) {
      addStore(commands);
    }
    while (nextSlot < storeCount * slotsPerRecord) {
      addSlot(commands, false);
    }
    return new LogEntry(1, 1, sequence++, 0, commands);
  }

  private void addStore(List<Command> commands) {
    var tagBits = new SplittableRandom(storeCount % recordCount);
    var tag = new RecordTag(tagBits.nextLong(), tagBits.nextInt());
    long version = ++storeCount;
    int size = Bodies.drawDefaultLength(random);
    int fragmentCount = Math.ceilDiv(size, pageCapacity - ENTRY_OVERHEAD_BYTES);
    for (int index = 0; fragmentCount > 1 && index < fragmentCount; index++) {
      commands.add(new Command.StageFragment(tag, version, index, addSlot(commands, true)));
    }
    long address = fragmentCount > 1 ? -fragmentCount : addSlot(commands, true);
    var location =
        new RecordLocation(version, size, RecordLocation.countWords(ENTRY_OVERHEAD_BYTES), address);
    commands.add(new Command.Store(tag, location, Precondition.NONE, null));
  }

  private long addSlot(List<Command> commands, boolean isPage) {
    long slot = nextSlot++;
    if (Slots.getOffset(slot) == 0) {
      int[][] replicas = {REPLICAS, REPLICAS, REPLICAS, REPLICAS};
      commands.add(
          new Command.OpenExtent(
              Slots.getExtentNumber(slot),
              0,
              Slots.MAX_EXTENT_SLOTS,
              new byte[0],
              replicas,
              ExtentFormat.FIRST));
    }
    commands.add(new Command.AddSlot(slot, isPage ? new long[] {slot, slot, slot, slot} : null));
    return slot;
  }
}
