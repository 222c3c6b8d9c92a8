package com.vadelma.vault.directory.damage;

import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The damaged slots, and the references to them.
 *
 * <p>A block's references say what the XOR of its four stored shares lacks. A step that reads the
 * block takes them over, since a refill repeats that step's reads, and the block's eviction gives
 * it new ones.
 */
public final class DamageTable {
  /** The most slots that are missing or have returned. */
  public static final int MAX_SLOT_COUNT = 4096;

  /** The most arrays and log extents that have such slots. */
  public static final int MAX_EXTENT_COUNT = 64;

  /**
   * The eviction periods for which a returned slot is kept, whether or not it is real. A closing
   * job carries every block within 12, so its deletion does not show whether a block needed it.
   */
  private static final int RETURNED_PERIOD_COUNT = 14;

  private final TreeMap<SlotId, Entry> entryBySlot = new TreeMap<>();
  private final Map<Long, Integer> keptCountByCounter = new HashMap<>();
  private final Int2ObjectRBTreeMap<List<MissingSlotReference>> referencesByBlock =
      new Int2ObjectRBTreeMap<>();
  private final TreeMap<Long, List<MissingSlotReference>> referencesByStep = new TreeMap<>();
  private int keptSlotCount;

  /** A slot's state, the step count when it began, and whether a refresh has started since. */
  private record Entry(DamagedSlot.State state, long step, boolean hasRefreshStarted) {}

  public boolean containsSlot(SlotId slot) {
    return entryBySlot.containsKey(slot);
  }

  /** Returns whether the extent with {@code counter} must not be released. */
  public boolean isKept(long counter) {
    return keptCountByCounter.containsKey(counter);
  }

  public int getSlotCount() {
    return entryBySlot.size();
  }

  public int getIncompleteBlockCount() {
    return referencesByBlock.size();
  }

  public List<DamagedSlot> listSlots() {
    return entryBySlot.entrySet().stream()
        .map(entry -> new DamagedSlot(entry.getKey(), entry.getValue().state()))
        .toList();
  }

  public List<MissingSlotReference> listBlockReferences(int block) {
    return referencesByBlock.getOrDefault(block, List.of());
  }

  public List<MissingSlotReference> listStepReferences(long step) {
    return referencesByStep.isEmpty() ? List.of() : referencesByStep.getOrDefault(step, List.of());
  }

  /** Returns false if the transition is illegal, or a new slot would exceed a limit. */
  public boolean setState(SlotId slot, DamagedSlot.State state, long stepCount) {
    Entry entry = entryBySlot.get(slot);
    if (entry == null) {
      if (state != DamagedSlot.State.MISSING
          || keptSlotCount == MAX_SLOT_COUNT
          || (!isKept(slot.counter()) && keptCountByCounter.size() == MAX_EXTENT_COUNT)) {
        return false;
      }
    } else if (entry.state() == state || entry.state() == DamagedSlot.State.ABANDONED) {
      // A read may fail again for an abandoned slot, and must then continue with zeros.
      return entry.state() == state || state == DamagedSlot.State.MISSING;
    } else {
      removeEntry(slot);
    }
    addEntry(slot, new Entry(state, stepCount, false));
    return true;
  }

  private void addEntry(SlotId slot, Entry entry) {
    entryBySlot.put(slot, entry);
    if (entry.state() != DamagedSlot.State.ABANDONED) {
      keptSlotCount++;
      keptCountByCounter.merge(slot.counter(), 1, Integer::sum);
    }
  }

  /** Removes a slot that is not abandoned. */
  private void removeEntry(SlotId slot) {
    entryBySlot.remove(slot);
    keptSlotCount--;
    keptCountByCounter.computeIfPresent(
        slot.counter(), (_, count) -> count == 1 ? null : count - 1);
  }

  /** Removes the abandoned slots of a released extent. References to them remain. */
  public void removeExtent(long counter) {
    entryBySlot.subMap(new SlotId(counter, 0, 0), new SlotId(counter + 1, 0, 0)).clear();
  }

  public void addReference(int block, MissingSlotReference reference) {
    referencesByBlock.put(
        block, Stream.concat(listBlockReferences(block).stream(), Stream.of(reference)).toList());
  }

  public void removeReference(int block, MissingSlotReference reference) {
    List<MissingSlotReference> remaining =
        listBlockReferences(block).stream().filter(other -> !other.equals(reference)).toList();
    if (remaining.isEmpty()) {
      referencesByBlock.remove(block);
    } else {
      referencesByBlock.put(block, remaining);
    }
  }

  public void removeBlock(int block) {
    referencesByBlock.remove(block);
  }

  public void moveReferencesToStep(int block, long step) {
    List<MissingSlotReference> references = referencesByBlock.remove(block);
    if (references != null) {
      referencesByStep.put(step, references);
    }
  }

  public void startRefresh() {
    entryBySlot.replaceAll((_, entry) -> new Entry(entry.state(), entry.step(), true));
  }

  /** Drops the references of steps before the window, and the slots that are no longer needed. */
  public void dropReturnedSlots(long windowStart, long evictionPeriod, boolean isRefreshing) {
    referencesByStep.headMap(windowStart).clear();
    var expiredSlots = new TreeSet<SlotId>();
    entryBySlot.forEach(
        (slot, entry) -> {
          if (entry.state() == DamagedSlot.State.RETURNED
              && (windowStart > entry.step() + RETURNED_PERIOD_COUNT * evictionPeriod
                  || (entry.hasRefreshStarted() && !isRefreshing))) {
            expiredSlots.add(slot);
          }
        });
    if (!expiredSlots.isEmpty()) {
      Stream.concat(referencesByBlock.values().stream(), referencesByStep.values().stream())
          .flatMap(List::stream)
          .forEach(reference -> expiredSlots.remove(reference.slot()));
      expiredSlots.forEach(this::removeEntry);
    }
  }

  public Snapshot createSnapshot() {
    var entries = new TreeMap<>(entryBySlot);
    var blocks = new TreeMap<>(referencesByBlock);
    var steps = new TreeMap<>(referencesByStep);
    return output -> {
      output.writeInt(entries.size());
      for (Map.Entry<SlotId, Entry> entry : entries.entrySet()) {
        writeSlot(output, entry.getKey());
        output.writeByte(entry.getValue().state().ordinal());
        output.writeLong(entry.getValue().step());
        output.writeBoolean(entry.getValue().hasRefreshStarted());
      }
      writeReferences(output, blocks);
      writeReferences(output, steps);
    };
  }

  private static void writeReferences(
      DataOutputStream output, Map<? extends Number, List<MissingSlotReference>> referencesByOwner)
      throws IOException {
    output.writeInt(referencesByOwner.size());
    for (var entry : referencesByOwner.entrySet()) {
      output.writeLong(entry.getKey().longValue());
      output.writeInt(entry.getValue().size());
      for (MissingSlotReference reference : entry.getValue()) {
        writeSlot(output, reference.slot());
        output.writeInt(reference.shareOffset());
      }
    }
  }

  private static void writeSlot(DataOutputStream output, SlotId slot) throws IOException {
    output.writeLong(slot.counter());
    output.writeByte(slot.provider());
    output.writeInt(slot.rank());
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      addEntry(
          readSlot(input),
          new Entry(
              DamagedSlot.State.values()[input.readByte()], input.readLong(), input.readBoolean()));
    }
    for (int count = input.readInt(); count > 0; count--) {
      referencesByBlock.put((int) input.readLong(), readReferences(input));
    }
    for (int count = input.readInt(); count > 0; count--) {
      referencesByStep.put(input.readLong(), readReferences(input));
    }
  }

  private static List<MissingSlotReference> readReferences(DataInputStream input)
      throws IOException {
    var references = new ArrayList<MissingSlotReference>();
    for (int count = input.readInt(); count > 0; count--) {
      references.add(new MissingSlotReference(readSlot(input), input.readInt()));
    }
    return List.copyOf(references);
  }

  private static SlotId readSlot(DataInputStream input) throws IOException {
    return new SlotId(input.readLong(), input.readByte(), input.readInt());
  }
}
