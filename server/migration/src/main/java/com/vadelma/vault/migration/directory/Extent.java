package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A run of slots that one leader wrote to one replica set per provider, with its part of the page
 * table at 21 bytes a slot. Only the directory changes it.
 */
public final class Extent {
  /** The states of an extent, in the only order in which it passes them. Stored by ordinal. */
  public enum State {
    /** Takes new slots. */
    OPEN,
    /** Takes no new slots. Its unused pads can still join pages. */
    CLOSED,
    /** No new page may have a share in it. The sweep may pass it. */
    FENCED,
    /** Nothing refers to it, now or later. The directory forgets it and providers delete it. */
    RELEASED
  }

  // Bits 0 to 3 of a slot's flags mark an unused pad at that provider.
  static final int PAD_FLAGS = 0x0F;
  static final int PAGE_FLAG = 0x10;
  static final int RETIRED_FLAG = 0x20;
  static final int WRITTEN_FLAG = 0x40;

  private final long number;
  private final long epoch;
  private final int keyGeneration;
  private final long openedAtMillis;
  private final ExtentFormat format;
  private final BatchTable batches = new BatchTable();
  private final CopyDigests copyDigests = new CopyDigests();
  final int[][] replicas;
  private byte[] flags;

  /** Whether a snapshot refers to {@link #flags}, which the next change must then copy. */
  private boolean areFlagsShared;

  /** Per slot and provider, how far before a page its share lies. Written once per slot. */
  final int[] shareDistances;

  final char[] liveEntryCounts;

  /** For each page in the window, the result of {@link SlotQueue#add}. */
  final char[] windowBlockIds;

  State state = State.OPEN;
  byte @Nullable [] wrappedSeed;

  // Derived from the arrays, and recomputed when a snapshot is read.
  int writtenSlotCount;
  int pageCount;
  int unreadPageCount;
  private final int[] unusedPadCounts = new int[Slots.SHARE_COUNT];
  int referenceCount;
  int quarantinedShareCount;
  int recentlyRetiredCount;
  long lastReferencingExtent;

  Extent(
      long number,
      long epoch,
      int keyGeneration,
      long openedAtMillis,
      int capacity,
      int[][] replicas,
      ExtentFormat format) {
    this.format = format;
    this.number = number;
    this.epoch = epoch;
    this.keyGeneration = keyGeneration;
    this.openedAtMillis = openedAtMillis;
    this.replicas = replicas.clone();
    flags = new byte[capacity];
    shareDistances = new int[capacity * Slots.SHARE_COUNT];
    liveEntryCounts = new char[capacity];
    windowBlockIds = new char[capacity];
    lastReferencingExtent = number;
  }

  public long getNumber() {
    return number;
  }

  public long getEpoch() {
    return epoch;
  }

  public int getKeyGeneration() {
    return keyGeneration;
  }

  public ExtentFormat getFormat() {
    return format;
  }

  /** Returns the batches, of which an extent without stripes records none. */
  public BatchTable getBatches() {
    return batches;
  }

  public CopyDigests getCopyDigests() {
    return copyDigests;
  }

  public int getCapacity() {
    return flags.length;
  }

  public State getState() {
    return state;
  }

  /** Returns the ids of the nodes that hold the extent at {@code provider}. Do not modify them. */
  public int[] getReplicas(int provider) {
    return replicas[provider];
  }

  /** Returns the pad seed, or null once it is erased because no pad can be used any more. */
  public byte @Nullable [] getWrappedSeed() {
    return wrappedSeed;
  }

  /** Returns the number of committed shares at {@code provider}. */
  public int getShareCount(int provider) {
    return provider == format.logProvider() ? pageCount : writtenSlotCount;
  }

  public int getPageCount() {
    return pageCount;
  }

  /** Returns whether an unread page, or one with a live entry, has a share here. */
  public boolean isReferenced() {
    return referenceCount > 0;
  }

  /** Returns whether a new leader would read one of this extent's pages to refill its pool. */
  public boolean hasRecentlyRetiredPage() {
    return recentlyRetiredCount > 0;
  }

  /** Returns whether {@code provider} has a committed share in the slot at {@code offset}. */
  public boolean hasShare(int offset, int provider) {
    return (hasFlag(offset, WRITTEN_FLAG) && provider != format.logProvider())
        || (isPage(offset) && shareDistances[offset * Slots.SHARE_COUNT + provider] == 0);
  }

  public boolean isPage(int offset) {
    return hasFlag(offset, PAGE_FLAG);
  }

  public boolean isUnreadPage(int offset) {
    return isPage(offset) && !hasFlag(offset, RETIRED_FLAG);
  }

  public boolean hasUnusedPad(int offset, int provider) {
    return hasFlag(offset, 1 << provider);
  }

  /** Returns whether this is a log extent whose slot at {@code offset} has three unused pads. */
  boolean hasLogPads(int offset) {
    return format.isLog()
        && offset < flags.length
        && Integer.bitCount(flags[offset] & PAD_FLAGS) == Slots.SHARE_COUNT - 1;
  }

  boolean hasFlag(int offset, int flag) {
    return offset < flags.length && (flags[offset] & flag) != 0;
  }

  void setFlags(int offset, int mask) {
    countPads(mask & ~flags[offset], 1);
    writeFlags(offset, flags[offset] | mask);
  }

  void clearPads(int offset, int providerMask) {
    countPads(providerMask & flags[offset], -1);
    writeFlags(offset, flags[offset] & ~providerMask);
    eraseSeedIfSpent();
  }

  void clearAllPads(int providerMask) {
    for (int offset = 0; offset < flags.length; offset++) {
      writeFlags(offset, flags[offset] & ~providerMask);
    }
    for (int provider = 0; provider < unusedPadCounts.length; provider++) {
      if ((providerMask & (1 << provider)) != 0) {
        unusedPadCounts[provider] = 0;
      }
    }
    eraseSeedIfSpent();
  }

  private void countPads(int providerMask, int change) {
    for (int provider = 0; provider < unusedPadCounts.length; provider++) {
      unusedPadCounts[provider] += change * ((providerMask >> provider) & 1);
    }
  }

  private void writeFlags(int offset, int value) {
    if (areFlagsShared) {
      flags = flags.clone();
      areFlagsShared = false;
    }
    flags[offset] = (byte) value;
  }

  void eraseSeedIfSpent() {
    if (state != State.OPEN && !hasUnusedPads()) {
      wrappedSeed = null;
    }
  }

  private boolean hasUnusedPads() {
    for (int count : unusedPadCounts) {
      if (count > 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Freezes the extent.
   *
   * <pre>
   * number (8) | epoch (8) | key generation (4) | opened at (8) | capacity (4)
   * | 4 x [count (1) | node ids (4 each)] | format (6; not in snapshot version 1) | state (1)
   * | seed length (1) | seed | flags (1 per slot) | share distances (16 per page)
   * | batch table (only with stripes)
   * </pre>
   */
  Snapshot createSnapshot() {
    int[][] frozenReplicas = replicas.clone();
    byte[] frozenFlags = flags;
    areFlagsShared = true;
    State frozenState = state;
    byte[] frozenSeed = wrappedSeed == null ? new byte[0] : wrappedSeed;
    int frozenPageCount = pageCount;
    Snapshot frozenBatches = format.isStriped() ? batches.createSnapshot() : _ -> {};
    return output -> {
      output.writeLong(number);
      output.writeLong(epoch);
      output.writeInt(keyGeneration);
      output.writeLong(openedAtMillis);
      output.writeInt(frozenFlags.length);
      for (int[] nodeIds : frozenReplicas) {
        output.writeByte(nodeIds.length);
        for (int nodeId : nodeIds) {
          output.writeInt(nodeId);
        }
      }
      output.write(format.toBytes());
      output.writeByte(frozenState.ordinal());
      output.writeByte(frozenSeed.length);
      output.write(frozenSeed);
      output.write(frozenFlags);
      var bytes = ByteBuffer.allocate(frozenPageCount * Slots.SHARE_COUNT * Integer.BYTES);
      var distances = bytes.asIntBuffer();
      for (int offset = 0; offset < frozenFlags.length; offset++) {
        if ((frozenFlags[offset] & PAGE_FLAG) != 0) {
          distances.put(shareDistances, offset * Slots.SHARE_COUNT, Slots.SHARE_COUNT);
        }
      }
      output.write(bytes.array());
      frozenBatches.writeTo(output);
    };
  }

  static Extent readFrom(DataInputStream input, int snapshotVersion, LayoutInterner interner)
      throws IOException {
    var extent =
        new Extent(
            input.readLong(),
            input.readLong(),
            input.readInt(),
            input.readLong(),
            input.readInt(),
            interner.internReplicas(readReplicas(input)),
            interner.internFormat(
                snapshotVersion == 1
                    ? ExtentFormat.FIRST
                    : ExtentFormat.readFrom(
                        ByteBuffer.wrap(input.readNBytes(ExtentFormat.BYTES)))));
    extent.state = State.values()[input.readByte()];
    byte[] seed = input.readNBytes(input.readByte());
    extent.wrappedSeed = seed.length == 0 ? null : seed;
    input.readFully(extent.flags);
    for (int offset = 0; offset < extent.flags.length; offset++) {
      extent.countPads(extent.flags[offset], 1);
      extent.writtenSlotCount += extent.hasFlag(offset, WRITTEN_FLAG) ? 1 : 0;
      extent.unreadPageCount += extent.isUnreadPage(offset) ? 1 : 0;
      extent.pageCount += extent.isPage(offset) ? 1 : 0;
    }
    byte[] bytes = new byte[extent.pageCount * Slots.SHARE_COUNT * Integer.BYTES];
    input.readFully(bytes);
    var distances = ByteBuffer.wrap(bytes).asIntBuffer();
    for (int offset = 0; offset < extent.flags.length; offset++) {
      if (extent.isPage(offset)) {
        distances.get(extent.shareDistances, offset * Slots.SHARE_COUNT, Slots.SHARE_COUNT);
      }
    }
    if (extent.format.isStriped()) {
      extent.batches.readBatches(input);
    }
    return extent;
  }

  private static int[][] readReplicas(DataInputStream input) throws IOException {
    int[][] replicas = new int[Slots.SHARE_COUNT][];
    for (int provider = 0; provider < replicas.length; provider++) {
      replicas[provider] = new int[input.readByte()];
      for (int index = 0; index < replicas[provider].length; index++) {
        replicas[provider][index] = input.readInt();
      }
    }
    return replicas;
  }
}
