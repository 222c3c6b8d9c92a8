package com.vadelma.vault.directory.damage;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The damaged ranks of an array, or of one provider's part of a log extent. */
final class ExtentDamage {
  /**
   * A log cell holds parts of at most this many blocks, since each record has a tag of 16 bytes.
   */
  private static final int MAX_BLOCKS_PER_CELL = 64;

  final long counter;
  final int provider;

  /** The returned slots are kept until the window starts after this step. */
  long dropStep;

  /** Whether a refresh has started since a slot last returned. */
  boolean hasRefreshStarted;

  /** Whether the extent would have been released without its damage. */
  boolean isSuperseded;

  final boolean isLog;
  private final Map<SlotState, BitSet> ranksByState = new EnumMap<>(SlotState.class);
  private final int[] countByState = new int[SlotState.values().length];

  // By rank, the references of blocks and of steps. They are derived, and in no snapshot.
  private short[] blockReferenceCounts = {};
  private short[] stepReferenceCounts = {};

  ExtentDamage(long counter, int provider, boolean isLog) {
    this.counter = counter;
    this.provider = provider;
    this.isLog = isLog;
    for (SlotState state : SlotState.values()) {
      ranksByState.put(state, new BitSet(0));
    }
  }

  /** Returns the ranks in {@code state}, which the caller must not change. */
  BitSet getRanks(SlotState state) {
    return Objects.requireNonNull(ranksByState.get(state));
  }

  int getCount(SlotState state) {
    return countByState[state.ordinal()];
  }

  /** Returns the most blocks that can lack one of the slots in {@code state}. */
  long computeMaxBlockCount(SlotState state) {
    return (long) getCount(state) * (isLog ? MAX_BLOCKS_PER_CELL : 1);
  }

  boolean isKept() {
    return getCount(SlotState.MISSING) + getCount(SlotState.RETURNED) > 0;
  }

  @Nullable SlotState findState(int rank) {
    for (Map.Entry<SlotState, BitSet> entry : ranksByState.entrySet()) {
      if (entry.getValue().get(rank)) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** A {@code state} of null drops the slot. */
  void setState(int rank, @Nullable SlotState state) {
    SlotState previous = findState(rank);
    if (previous != null) {
      getRanks(previous).clear(rank);
      countByState[previous.ordinal()]--;
    }
    if (state != null) {
      getRanks(state).set(rank);
      countByState[state.ordinal()]++;
    }
  }

  void abandonMissingSlots() {
    getRanks(SlotState.ABANDONED).or(getRanks(SlotState.MISSING));
    getRanks(SlotState.MISSING).clear();
    countByState[SlotState.ABANDONED.ordinal()] += getCount(SlotState.MISSING);
    countByState[SlotState.MISSING.ordinal()] = 0;
  }

  void countReference(int rank, boolean isOfBlock, int difference) {
    if (rank >= blockReferenceCounts.length) {
      blockReferenceCounts = Arrays.copyOf(blockReferenceCounts, rank + rank / 4 + 1);
      stepReferenceCounts = Arrays.copyOf(stepReferenceCounts, blockReferenceCounts.length);
    }
    (isOfBlock ? blockReferenceCounts : stepReferenceCounts)[rank] += (short) difference;
  }

  long countReturnedBlockReferences() {
    return getRanks(SlotState.RETURNED).stream()
        .filter(rank -> rank < blockReferenceCounts.length)
        .mapToLong(rank -> blockReferenceCounts[rank])
        .sum();
  }

  void dropUnreferencedReturnedSlots() {
    BitSet ranks = getRanks(SlotState.RETURNED);
    for (int rank = ranks.nextSetBit(0); rank >= 0; rank = ranks.nextSetBit(rank + 1)) {
      if (rank >= blockReferenceCounts.length
          || (blockReferenceCounts[rank] == 0 && stepReferenceCounts[rank] == 0)) {
        setState(rank, null);
      }
    }
  }

  DamagedExtent summarizeDamage() {
    return new DamagedExtent(
        counter,
        provider,
        getCount(SlotState.MISSING),
        getCount(SlotState.RETURNED),
        getCount(SlotState.ABANDONED));
  }

  Snapshot createSnapshot() {
    long[] header = {
      counter, provider, isLog ? 1 : 0, dropStep, hasRefreshStarted ? 1 : 0, isSuperseded ? 1 : 0
    };
    List<long[]> bitmaps = ranksByState.values().stream().map(BitSet::toLongArray).toList();
    return output -> {
      Streams.writeLongs(output, header);
      for (long[] bitmap : bitmaps) {
        Streams.writeLongs(output, bitmap);
      }
    };
  }

  static ExtentDamage readFrom(DataInputStream input) throws IOException {
    long[] header = Streams.readLongs(input);
    var damage = new ExtentDamage(header[0], (int) header[1], header[2] != 0);
    damage.dropStep = header[3];
    damage.hasRefreshStarted = header[4] != 0;
    damage.isSuperseded = header[5] != 0;
    for (SlotState state : SlotState.values()) {
      damage.getRanks(state).or(BitSet.valueOf(Streams.readLongs(input)));
      damage.countByState[state.ordinal()] = damage.getRanks(state).cardinality();
    }
    return damage;
  }
}
