package com.vadelma.vault.directory.blocks;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.extents.ExtentStreams;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The directory's view of one array: planned, then current, then retired.
 *
 * <pre>
 * rank: 0 ... bound: live, dead or read ... | dummy slots | dummy slots that were read ... slotCount
 * </pre>
 *
 * <p>An owner never changes: a bound rank is live unless it is read or dead. So a round writes only
 * to the bitmap and the dead ranks, and those are all that copy-on-write has to copy.
 */
public final class SlotArray {
  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};

  private final int handle;
  private final int tier;
  private final int firstBucket;
  private final int bucketCount;
  private final int slotCount;

  /** The ranks that have a block only once the array's job has finished. */
  private final int builtCount;

  private int[] owners;
  private int ownerCount;
  private int dummyEnd;
  private long[] readRanks;
  private int[] deadRanks = NO_INTS;
  private int deadCount;

  /** Whether a snapshot or a plan refers to {@link #readRanks} or {@link #deadRanks}. */
  private boolean isShared;

  private byte @Nullable [] padSeed;
  private @Nullable StoredArray storedArray;
  private long retiredStep = NONE;

  /** Creates a planned array, which takes ownership of {@code owners}. */
  SlotArray(int handle, int tier, int firstBucket, int bucketCount, int slotCount, int[] owners) {
    this(handle, tier, firstBucket, bucketCount, slotCount, owners.length);
    this.owners = owners;
    ownerCount = owners.length;
    dummyEnd = slotCount;
    readRanks = new long[slotCount / Long.SIZE];
  }

  private SlotArray(
      int handle, int tier, int firstBucket, int bucketCount, int slotCount, int builtCount) {
    this.handle = handle;
    this.tier = tier;
    this.firstBucket = firstBucket;
    this.bucketCount = bucketCount;
    this.slotCount = slotCount;
    this.builtCount = builtCount;
    owners = NO_INTS;
    readRanks = NO_LONGS;
  }

  public int getHandle() {
    return handle;
  }

  public int getTier() {
    return tier;
  }

  public int getFirstBucket() {
    return firstBucket;
  }

  public int getBucketCount() {
    return bucketCount;
  }

  public int getAddress(int rank) {
    return Addresses.toAddress(handle, rank);
  }

  public int getOwner(int rank) {
    return owners[rank];
  }

  public int getDummyCount() {
    return dummyEnd - ownerCount;
  }

  public boolean isFinished() {
    return storedArray != null;
  }

  boolean isRetired() {
    return retiredStep != NONE;
  }

  long getRetiredStep() {
    return retiredStep;
  }

  public StoredArray getStoredArray() {
    if (storedArray == null) {
      throw new IllegalStateException("the job of the array with handle " + handle + " is running");
    }
    return storedArray;
  }

  void setStoredArray(StoredArray array) {
    storedArray = array;
  }

  /** Returns the seed of the dummy slots, which only the newest array of a pad partition has. */
  public byte[] getPadSeed() {
    return Objects.requireNonNull(padSeed, "padSeed");
  }

  public void setPadSeed(byte @Nullable [] seed) {
    padSeed = seed;
  }

  /** Makes the first dummy slot a pad of {@code block}, and returns its rank. */
  public int bindPad(int block) {
    if (ownerCount == owners.length) {
      owners = Arrays.copyOf(owners, Math.min(slotCount, ownerCount + ownerCount / 8 + 64));
    }
    owners[ownerCount] = block;
    return ownerCount++;
  }

  public void markRead(int rank) {
    copyIfShared();
    readRanks[rank / Long.SIZE] |= 1L << rank;
  }

  public void addDeadRank(int rank) {
    copyIfShared();
    if (deadCount == deadRanks.length) {
      deadRanks = Arrays.copyOf(deadRanks, deadCount + deadCount / 2 + 16);
    }
    deadRanks[deadCount++] = rank;
  }

  /** Marks a dead slot, or else the last dummy slot, as read. Returns its rank, or NONE. */
  public int takeUnusedRank() {
    if (deadCount == 0 && dummyEnd == ownerCount) {
      return NONE;
    }
    int rank = deadCount > 0 ? deadRanks[--deadCount] : --dummyEnd;
    markRead(rank);
    return rank;
  }

  /** Returns a bitmap of the read ranks, which nobody may change. */
  public long[] freezeReadRanks() {
    isShared = true;
    return readRanks;
  }

  /** Returns the ranks that hold a share of a block. */
  public BitSet computeLiveRanks() {
    var liveRanks = new BitSet(ownerCount);
    liveRanks.set(0, ownerCount);
    liveRanks.andNot(BitSet.valueOf(readRanks));
    for (int index = 0; index < deadCount; index++) {
      liveRanks.clear(deadRanks[index]);
    }
    return liveRanks;
  }

  /** Keeps only what is needed to repeat the reads of the steps before {@code stepCount}. */
  void retire(long stepCount) {
    retiredStep = stepCount;
    owners = NO_INTS;
    deadRanks = NO_INTS;
    readRanks = NO_LONGS;
    ownerCount = 0;
    deadCount = 0;
    dummyEnd = 0;
  }

  private void copyIfShared() {
    if (isShared) {
      readRanks = readRanks.clone();
      deadRanks = deadRanks.clone();
      isShared = false;
    }
  }

  /** Returns a copy that any thread may pass to {@link #writeTo}. */
  SlotArray freeze() {
    var frozen = new SlotArray(handle, tier, firstBucket, bucketCount, slotCount, builtCount);
    isShared = true;
    frozen.owners = owners;
    frozen.ownerCount = ownerCount;
    frozen.dummyEnd = dummyEnd;
    frozen.readRanks = readRanks;
    frozen.deadRanks = deadRanks;
    frozen.deadCount = deadCount;
    frozen.padSeed = padSeed;
    frozen.storedArray = storedArray;
    frozen.retiredStep = retiredStep;
    return frozen;
  }

  void writeTo(DataOutputStream output) throws IOException {
    for (int value :
        new int[] {
          handle, tier, firstBucket, bucketCount, slotCount, builtCount, ownerCount, dummyEnd
        }) {
      output.writeInt(value);
    }
    output.writeLong(retiredStep);
    Streams.writeLongs(output, readRanks);
    Streams.writeInts(output, deadRanks, deadCount);
    Streams.writeInts(output, computeLiveRanks().stream().map(this::getOwner).toArray());
    Streams.writeBytes(output, padSeed == null ? new byte[0] : padSeed);
    output.writeBoolean(storedArray != null);
    if (storedArray != null) {
      ExtentStreams.writeArray(output, storedArray);
    }
  }

  static SlotArray readFrom(DataInputStream input) throws IOException {
    var array =
        new SlotArray(
            input.readInt(),
            input.readInt(),
            input.readInt(),
            input.readInt(),
            input.readInt(),
            input.readInt());
    array.ownerCount = input.readInt();
    array.dummyEnd = input.readInt();
    array.retiredStep = input.readLong();
    array.readRanks = Streams.readLongs(input);
    array.deadRanks = Streams.readInts(input);
    array.deadCount = array.deadRanks.length;
    array.owners = new int[array.ownerCount];
    BitSet liveRanks = array.computeLiveRanks();
    int rank = NONE;
    for (int owner : Streams.readInts(input)) {
      rank = liveRanks.nextSetBit(rank + 1);
      array.owners[rank] = owner;
    }
    byte[] seed = Streams.readBytes(input);
    array.padSeed = seed.length == 0 ? null : seed;
    array.storedArray = input.readBoolean() ? ExtentStreams.readArray(input) : null;
    return array;
  }

  /** Gives each owner its address in this array, after a checkpoint was read. */
  void restoreAddresses(BlockTable blocks) {
    BitSet liveRanks = computeLiveRanks();
    int shareIndex = Addresses.getShareIndex(tier);
    for (int rank = liveRanks.nextSetBit(isFinished() ? 0 : builtCount);
        rank >= 0;
        rank = liveRanks.nextSetBit(rank + 1)) {
      blocks.setAddress(owners[rank], shareIndex, getAddress(rank));
    }
  }
}
