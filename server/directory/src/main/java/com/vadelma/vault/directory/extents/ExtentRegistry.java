package com.vadelma.vault.directory.extents;

import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Assigns names, and knows the age and key generation of those that are not released. */
public final class ExtentRegistry {
  private final Long2ObjectRBTreeMap<Entry> entryByCounter = new Long2ObjectRBTreeMap<>();
  private final TreeMap<Long, Integer> countByMillis = new TreeMap<>();
  private final TreeMap<Integer, Integer> countByKeyGeneration = new TreeMap<>();
  private long nextCounter;
  private long counterAtLastUse;

  /**
   * A name, and the counter and the directory's clock as of which its contents count as planned.
   */
  private record Entry(ExtentName name, long plannedCounter, long plannedMillis) {}

  public ExtentName createName(long epoch, int keyGeneration, long clockMillis) {
    var name = new ExtentName(epoch, nextCounter++, keyGeneration);
    addEntry(new Entry(name, name.counter(), clockMillis));
    return name;
  }

  /**
   * Releases {@code name} for a new one of the same age, since its contents and its pad seed stay
   * the same. The names between the two get that age too. So {@link #getOldestPlannedCounter}
   * passes the plan only when it passes every attempt, of which providers may hold orphans.
   */
  public ExtentName replaceName(ExtentName name, long epoch, int keyGeneration) {
    Entry replaced = entryByCounter.get(name.counter());
    releaseName(name);
    ExtentName replacement = createName(epoch, keyGeneration, replaced.plannedMillis());
    for (Entry later : new ArrayList<>(entryByCounter.tailMap(name.counter()).values())) {
      releaseName(later.name());
      addEntry(new Entry(later.name(), replaced.plannedCounter(), replaced.plannedMillis()));
    }
    return replacement;
  }

  public void releaseName(ExtentName name) {
    Entry entry = entryByCounter.remove(name.counter());
    countByMillis.computeIfPresent(entry.plannedMillis(), ExtentRegistry::decrementCount);
    countByKeyGeneration.computeIfPresent(name.keyGeneration(), ExtentRegistry::decrementCount);
  }

  private static @Nullable Integer decrementCount(Number unusedKey, int count) {
    return count == 1 ? null : count - 1;
  }

  private void addEntry(Entry entry) {
    entryByCounter.put(entry.name().counter(), entry);
    countByMillis.merge(entry.plannedMillis(), 1, Integer::sum);
    countByKeyGeneration.merge(entry.name().keyGeneration(), 1, Integer::sum);
  }

  public void skipCountersBelow(long counter) {
    nextCounter = Math.max(nextCounter, counter);
  }

  public long getNextCounter() {
    return nextCounter;
  }

  public boolean isReferenced(long epoch, long counter) {
    Entry entry = entryByCounter.get(counter);
    return entry != null && entry.name().epoch() == epoch;
  }

  public long getOldestCounter() {
    return entryByCounter.isEmpty() ? nextCounter : entryByCounter.firstLongKey();
  }

  /** Returns a counter below which every plan has been released, with all its attempts. */
  public long getOldestPlannedCounter() {
    return entryByCounter.isEmpty()
        ? nextCounter
        : entryByCounter.get(entryByCounter.firstLongKey()).plannedCounter();
  }

  /** Records a command that may have made data dead, or that leads to the use of a pad seed. */
  public void recordUse() {
    counterAtLastUse = nextCounter;
  }

  public long getCounterAtLastUse() {
    return counterAtLastUse;
  }

  public long getOldestAgeMillis(long clockMillis) {
    return countByMillis.isEmpty() ? 0 : clockMillis - countByMillis.firstKey();
  }

  public int getOldestKeyGeneration() {
    return countByKeyGeneration.isEmpty() ? Integer.MAX_VALUE : countByKeyGeneration.firstKey();
  }

  public Snapshot createSnapshot() {
    long frozenCounter = nextCounter;
    long frozenUseCounter = counterAtLastUse;
    var entries = new ArrayList<>(entryByCounter.values());
    return output -> {
      output.writeLong(frozenCounter);
      output.writeLong(frozenUseCounter);
      output.writeInt(entries.size());
      for (Entry entry : entries) {
        ExtentStreams.writeName(output, entry.name());
        output.writeLong(entry.plannedCounter());
        output.writeLong(entry.plannedMillis());
      }
    };
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    nextCounter = input.readLong();
    counterAtLastUse = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      addEntry(new Entry(ExtentStreams.readName(input), input.readLong(), input.readLong()));
    }
  }
}
