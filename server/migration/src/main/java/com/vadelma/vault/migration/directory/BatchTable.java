package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.migration.directory.Command.AddBatch;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Committed batches of one extent, in the order of their slots.
 *
 * <pre>
 * snapshot: count (2) | count x [first slot (8) | slot count (2) | digests length (1) | digests]
 * </pre>
 */
public final class BatchTable {
  private final List<AddBatch> batches = new ArrayList<>();

  BatchTable() {}

  public List<AddBatch> listBatches() {
    return Collections.unmodifiableList(batches);
  }

  /** Returns the batch of {@code slot}, which must exist. */
  public AddBatch getBatchOf(long slot) {
    int index = findIndexFrom(slot);
    if (index == batches.size() || batches.get(index).firstSlot() > slot) {
      throw new IllegalStateException("slot " + slot + " is in no committed batch");
    }
    return batches.get(index);
  }

  /** Adds {@code batch}, or returns false if it overlaps another. */
  boolean addBatch(AddBatch batch) {
    int index = findIndexFrom(batch.firstSlot());
    if (index < batches.size()
        && batches.get(index).firstSlot() < batch.firstSlot() + batch.slotCount()) {
      return false;
    }
    batches.add(index, batch);
    return true;
  }

  /** Returns the index of the first batch that does not end before {@code slot}. */
  private int findIndexFrom(long slot) {
    return SortedLists.findFirstIndex(
        batches, batch -> batch.firstSlot() + batch.slotCount() > slot);
  }

  Snapshot createSnapshot() {
    List<AddBatch> frozenBatches = List.copyOf(batches);
    return output -> {
      output.writeShort(frozenBatches.size());
      for (AddBatch batch : frozenBatches) {
        output.writeLong(batch.firstSlot());
        output.writeShort(batch.slotCount());
        output.writeByte(batch.digests().length);
        output.write(batch.digests());
      }
    };
  }

  void readBatches(DataInputStream input) throws IOException {
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      batches.add(
          new AddBatch(
              input.readLong(),
              input.readUnsignedShort(),
              input.readNBytes(input.readUnsignedByte())));
    }
  }
}
