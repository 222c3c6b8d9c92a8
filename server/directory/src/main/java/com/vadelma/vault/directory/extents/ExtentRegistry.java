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

  /** A name, and the directory's clock when its contents were planned. */
  private record Entry(ExtentName name, long plannedMillis) {}

  public ExtentName createName(long epoch, int keyGeneration, long clockMillis) {
    var name = new ExtentName(epoch, nextCounter++, keyGeneration);
    addEntry(new Entry(name, clockMillis));
    return name;
  }

  /** Releases {@code name} for a new one of the same age, since its pad seed stays in use. */
  public ExtentName replaceName(ExtentName name, long epoch, int keyGeneration) {
    long plannedMillis = entryByCounter.get(name.counter()).plannedMillis();
    releaseName(name);
    return createName(epoch, keyGeneration, plannedMillis);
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

  public long getOldestAgeMillis(long clockMillis) {
    return countByMillis.isEmpty() ? 0 : clockMillis - countByMillis.firstKey();
  }

  public int getOldestKeyGeneration() {
    return countByKeyGeneration.isEmpty() ? Integer.MAX_VALUE : countByKeyGeneration.firstKey();
  }

  public Snapshot createSnapshot() {
    long frozenCounter = nextCounter;
    var entries = new ArrayList<>(entryByCounter.values());
    return output -> {
      output.writeLong(frozenCounter);
      output.writeInt(entries.size());
      for (Entry entry : entries) {
        ExtentStreams.writeName(output, entry.name());
        output.writeLong(entry.plannedMillis());
      }
    };
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    nextCounter = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      addEntry(new Entry(ExtentStreams.readName(input), input.readLong()));
    }
  }
}
