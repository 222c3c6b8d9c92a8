package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.shard.store.nodes.StorageNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The parts at one provider that lack a copy and are not under repair. Each is in one of these
 * states, so that finding the next repair never passes over those that cannot start.
 *
 * <pre>
 * ready    -> taken     it is the most urgent
 * taken    -> waiting   its only possible targets are busy; it is taken again when one is free
 * taken    -> deferred  no repair is possible now
 * deferred -> ready     it has been assessed again, or its turn has come
 * </pre>
 */
final class RepairQueue {
  /**
   * The parts that can lose the fewest copies come first. Among them the newest data extents do:
   * they hold the unused pads, and old ones and log extents may be freed before their repair.
   */
  private static final Comparator<Entry> URGENCY =
      Comparator.comparingInt((Entry entry) -> entry.surplusCopyCount)
          .thenComparing(entry -> entry.part.extent.getFormat().isLog())
          .thenComparingLong(entry -> -entry.part.extent.getNumber());

  private final Map<ExtentPart, Entry> entries = new HashMap<>();
  private final SequencedSet<Entry> ready = new TreeSet<>(URGENCY);
  private final SequencedSet<Entry> taken = new LinkedHashSet<>();
  private final SequencedSet<Entry> deferred = new LinkedHashSet<>();
  private final Map<StorageNode, SequencedSet<Entry>> waitingByTarget = new LinkedHashMap<>();

  private final class Entry {
    final ExtentPart part;
    final int surplusCopyCount;
    SequencedSet<Entry> state = ready;

    Entry(ExtentPart part, int surplusCopyCount) {
      this.part = part;
      this.surplusCopyCount = surplusCopyCount;
    }

    void moveTo(SequencedSet<Entry> newState) {
      state.remove(this);
      state = newState;
      state.add(this);
    }
  }

  /** Makes {@code part} ready, whatever its state. */
  void addPart(ExtentPart part, int surplusCopyCount) {
    removePart(part);
    var entry = new Entry(part, surplusCopyCount);
    entries.put(part, entry);
    ready.add(entry);
  }

  void removePart(ExtentPart part) {
    Entry entry = entries.remove(part);
    if (entry != null) {
      entry.state.remove(entry);
    }
  }

  /** Takes the most urgent part that is ready, or waits for a target that {@code isFree}. */
  @Nullable ExtentPart takePart(Predicate<StorageNode> isFree) {
    Entry best = ready.isEmpty() ? null : ready.getFirst();
    for (Map.Entry<StorageNode, SequencedSet<Entry>> waiting : waitingByTarget.entrySet()) {
      if (!waiting.getValue().isEmpty() && isFree.test(waiting.getKey())) {
        Entry first = waiting.getValue().getFirst();
        best = best == null || URGENCY.compare(first, best) < 0 ? first : best;
      }
    }
    if (best == null) {
      return null;
    }
    best.moveTo(taken);
    return best.part;
  }

  void waitForTarget(ExtentPart part, StorageNode target) {
    getEntry(part).moveTo(waitingByTarget.computeIfAbsent(target, _ -> new TreeSet<>(URGENCY)));
  }

  void deferPart(ExtentPart part) {
    getEntry(part).moveTo(deferred);
  }

  /** Makes up to {@code maxCount} of the parts ready that have been deferred longest. */
  void resumeDeferredParts(int maxCount) {
    for (int count = 0; count < maxCount && !deferred.isEmpty(); count++) {
      deferred.getFirst().moveTo(ready);
    }
  }

  boolean containsPart(ExtentPart part) {
    return entries.containsKey(part);
  }

  int size() {
    return entries.size();
  }

  private Entry getEntry(ExtentPart part) {
    return Objects.requireNonNull(entries.get(part), "entry of a taken part");
  }
}
