package com.vadelma.vault.directory.blocks;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All arrays that are not released, by handle, and the current ones by tier and bucket. */
public final class ArrayTable {
  private final @Nullable SlotArray[] arrayByHandle = new SlotArray[Addresses.MAX_ARRAY_COUNT];
  private final @Nullable SlotArray[] currentArrays =
      new SlotArray[Addresses.TIER_COUNT * Addresses.BUCKET_COUNT];
  private final BitSet usedHandles = new BitSet();
  private final BitSet retiredHandles = new BitSet();
  private final Map<Long, StoredArray> storedArrayByCounter = new HashMap<>();
  private int arrayCount;
  private long storedSlotCount;

  public SlotArray getArray(int handle) {
    SlotArray array = arrayByHandle[handle];
    if (array == null) {
      throw new IllegalArgumentException("no array has handle " + handle);
    }
    return array;
  }

  public SlotArray getArrayOf(int address) {
    return getArray(Addresses.getHandle(address));
  }

  public @Nullable SlotArray findCurrentArray(int tier, int bucket) {
    return currentArrays[tier * Addresses.BUCKET_COUNT + bucket];
  }

  /** Returns the current or retired array whose name has {@code counter}. */
  public @Nullable StoredArray findStoredArray(long counter) {
    return storedArrayByCounter.get(counter);
  }

  public int getFreeHandleCount() {
    return Addresses.MAX_ARRAY_COUNT - arrayCount;
  }

  /** Returns the slots of the finished arrays. */
  public long getStoredSlotCount() {
    return storedSlotCount;
  }

  /** Visits the current and retired arrays. */
  public void forEachStoredArray(Consumer<StoredArray> action) {
    streamArrays()
        .filter(SlotArray::isFinished)
        .forEach(array -> action.accept(array.getStoredArray()));
  }

  /** Returns the current and retired closing arrays that share a bucket with the given range. */
  public List<StoredArray> listClosingArrays(int firstBucket, int bucketCount) {
    return streamArrays()
        .filter(array -> array.isFinished() && array.getTier() <= Addresses.TOP_LEVEL)
        .filter(
            array ->
                array.getFirstBucket() < firstBucket + bucketCount
                    && firstBucket < array.getFirstBucket() + array.getBucketCount())
        .map(SlotArray::getStoredArray)
        .toList();
  }

  /** Adds the output of a job, whose first ranks will hold the shares of {@code owners}. */
  public SlotArray planArray(
      int tier, int firstBucket, int bucketCount, int slotCount, int[] owners) {
    var array =
        new SlotArray(
            usedHandles.nextClearBit(0), tier, firstBucket, bucketCount, slotCount, owners);
    addArray(array);
    return array;
  }

  public void installArray(SlotArray array, StoredArray storedArray) {
    array.setStoredArray(storedArray);
    addStoredArray(storedArray);
    setCurrentArray(array, array);
  }

  public void retireArray(SlotArray array, long stepCount) {
    array.retire(stepCount);
    retiredHandles.set(array.getHandle());
    setCurrentArray(array, null);
  }

  /** Releases the retired arrays that no step of the window has read, unless they are kept. */
  public void releaseArrays(
      long windowStart, Predicate<ExtentName> isKept, Consumer<StoredArray> onReleased) {
    for (int handle = retiredHandles.nextSetBit(0);
        handle >= 0;
        handle = retiredHandles.nextSetBit(handle + 1)) {
      SlotArray array = getArray(handle);
      if (array.getRetiredStep() <= windowStart && !isKept.test(array.getStoredArray().name())) {
        retiredHandles.clear(handle);
        usedHandles.clear(handle);
        arrayByHandle[handle] = null;
        arrayCount--;
        storedArrayByCounter.remove(array.getStoredArray().name().counter());
        storedSlotCount -= array.getStoredArray().slotCount();
        onReleased.accept(array.getStoredArray());
      }
    }
  }

  private void addArray(SlotArray array) {
    arrayByHandle[array.getHandle()] = array;
    usedHandles.set(array.getHandle());
    arrayCount++;
  }

  private void addStoredArray(StoredArray array) {
    storedArrayByCounter.put(array.name().counter(), array);
    storedSlotCount += array.slotCount();
  }

  private void setCurrentArray(SlotArray range, @Nullable SlotArray array) {
    int start = range.getTier() * Addresses.BUCKET_COUNT + range.getFirstBucket();
    Arrays.fill(currentArrays, start, start + range.getBucketCount(), array);
  }

  private Stream<SlotArray> streamArrays() {
    return usedHandles.stream().mapToObj(this::getArray);
  }

  public Snapshot createSnapshot() {
    return Streams.createListSnapshot(
        streamArrays().<Snapshot>map(array -> array.freeze()::writeTo).toList());
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      SlotArray array = SlotArray.readFrom(input);
      addArray(array);
      if (array.isRetired()) {
        retiredHandles.set(array.getHandle());
        addStoredArray(array.getStoredArray());
      } else if (array.isFinished()) {
        installArray(array, array.getStoredArray());
      }
    }
  }

  /** Derives the addresses of all blocks, after their states were restored. */
  public void restoreAddresses(BlockTable blocks) {
    streamArrays().forEach(array -> array.restoreAddresses(blocks));
  }
}
