package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.protocol.Request;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * The slots that rounds request from all four providers, and the ground truth about them.
 *
 * <p>Reads come from the requests. A classifier is also told each array's tier, buckets and size,
 * which a provider can infer from the order of its jobs. A read is an array's index and a position.
 */
final class RoundTrace implements VirtualCluster.Observer {
  /** Bounds the memory of a busy run. Charts are always kept. */
  private static final int MAX_RECORD_FETCHES_PER_ROUND = 4;

  /** {@code writeRound} is the first round that could read the array. */
  record ArrayView(StoredArray array, int tier, int firstBucket, int bucketCount, int writeRound) {}

  /** The ground truth about a fetch of a record or a chart that missed the cache. */
  static final class Fetch {
    final boolean isChart;
    final int firstRound;
    int lastRound;

    /** The rounds of the previous steps of its blocks. */
    int firstPreviousRound = Integer.MAX_VALUE;

    int lastPreviousRound;

    /** For each of its steps in the first round, the read in each share's top tier. */
    final LongList topReads = new LongArrayList(Addresses.PROVIDER_COUNT);

    Fetch(boolean isChart, int firstRound) {
      this.isChart = isChart;
      this.firstRound = firstRound;
    }

    int getInterval() {
      return firstRound - firstPreviousRound;
    }
  }

  /** In the order of their first rounds. */
  final List<Fetch> fetches = new ArrayList<>();

  private final VirtualCluster cluster;
  private final List<ArrayView> arrays = new ArrayList<>();
  private final Long2IntMap arrayIndexesByCounter = new Long2IntOpenHashMap();
  private final Int2ObjectMap<CachedPermutation> permutationsByHandle =
      new Int2ObjectOpenHashMap<>();
  private final List<long[]> readsByRound = new ArrayList<>();
  private final BitSet hedgedRounds = new BitSet();

  /** By share index, the end bucket of the last finished array; one instance for equal values. */
  private int[] scheduleCursors = new int[Addresses.PROVIDER_COUNT];

  private final List<int[]> scheduleCursorsByRound = new ArrayList<>();
  private final IntList lastRoundsByBlock = new IntArrayList();

  /** Negative for charts. */
  private final IntList lastFetchIdsByBlock = new IntArrayList();

  private final Int2ObjectMap<Fetch> fetchesById = new Int2ObjectOpenHashMap<>();
  private final List<SlotLabels.Slot> requestedSlots = new ArrayList<>();
  private boolean isApplyingRound;
  private int fetchCount;

  private record CachedPermutation(long counter, Permutation permutation) {}

  RoundTrace(VirtualCluster cluster) {
    this.cluster = cluster;
  }

  int getRoundCount() {
    return readsByRound.size();
  }

  long[] getReads(int round) {
    return readsByRound.get(round);
  }

  ArrayView getArray(long read) {
    return arrays.get((int) (read >>> Integer.SIZE));
  }

  static int getPosition(long read) {
    return (int) read;
  }

  /** Returns whether the round asked for whole stripes at once, because a node was late. */
  boolean isHedged(int round) {
    return hedgedRounds.get(round);
  }

  int getScheduleCursor(int round, int shareIndex) {
    return scheduleCursorsByRound.get(round)[shareIndex];
  }

  /** Fetches {@code recordCount} consecutive records, as one chart if there are several. */
  void fetchRecords(int firstRecord, int recordCount) {
    int fetchId = recordCount > 1 ? - ++fetchCount : ++fetchCount;
    for (int record = firstRecord; record < firstRecord + recordCount; record++) {
      RecordEntry entry = cluster.getDirectory().findRecord(VirtualCluster.computeTag(record));
      for (int block : Objects.requireNonNull(entry).blocks()) {
        setElement(lastFetchIdsByBlock, block, fetchId);
      }
      cluster.fetchRecord(record);
    }
  }

  /**
   * Forgets the fetches so far, but not the rounds, in which later ones had their previous steps.
   */
  void clearFetches() {
    fetches.clear();
    fetchesById.clear();
  }

  private static void setElement(IntList list, int index, int value) {
    while (list.size() <= index) {
      list.add(0);
    }
    list.set(index, value);
  }

  @Override
  public void beforeEntry(LogEntry entry) {
    isApplyingRound = VirtualCluster.findRound(entry) != null;
  }

  @Override
  public void onRequest(StorageMember node, Request request, boolean isFromJob) {
    if (isApplyingRound && request instanceof Request.GetSlots get) {
      requestedSlots.addAll(cluster.labels.listSlots(node.provider(), get));
    }
  }

  @Override
  public void afterEntry(LogEntry entry) {
    for (Command command : entry.commands()) {
      if (command instanceof Command.Finish finish) {
        finish.names().forEach(this::addArray);
      }
    }
    if (isApplyingRound) {
      isApplyingRound = false;
      addReads();
      addGroundTruth(DirectoryInspector.getNewestRound(cluster.getDirectory()));
    }
  }

  private void addArray(ExtentName name) {
    ArrayTable table = DirectoryInspector.getArrays(cluster.getDirectory());
    for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
      for (int bucket = 0; bucket < Addresses.BUCKET_COUNT; bucket++) {
        SlotArray array = table.findCurrentArray(tier, bucket);
        if (array != null && array.getStoredArray().name().counter() == name.counter()) {
          int endBucket = bucket;
          while (endBucket < Addresses.BUCKET_COUNT
              && array.equals(table.findCurrentArray(tier, endBucket))) {
            endBucket++;
          }
          arrayIndexesByCounter.put(name.counter(), arrays.size());
          arrays.add(
              new ArrayView(
                  array.getStoredArray(), tier, bucket, endBucket - bucket, getRoundCount()));
          scheduleCursors = scheduleCursors.clone();
          scheduleCursors[Addresses.getShareIndex(tier)] = endBucket;
          return;
        }
      }
    }
  }

  private void addReads() {
    var reads = new LongArrayList(requestedSlots.size());
    for (SlotLabels.Slot slot : requestedSlots) {
      int arrayIndex = arrayIndexesByCounter.get(slot.counter());
      int width = arrays.get(arrayIndex).array.layout().width();
      if (slot.column() < width) {
        reads.add(packRead(arrayIndex, slot.computePosition(width)));
      } else {
        hedgedRounds.set(getRoundCount());
      }
    }
    requestedSlots.clear();
    readsByRound.add(reads.toLongArray());
    scheduleCursorsByRound.add(scheduleCursors);
  }

  private static long packRead(int arrayIndex, int position) {
    return (long) arrayIndex << Integer.SIZE | position;
  }

  private void addGroundTruth(TakenRound taken) {
    int round = getRoundCount() - 1;
    int recordFetchCount = 0;
    for (int step = 0; step < taken.getStepCount(); step++) {
      int block = taken.getBlock(step);
      if (taken.getRealTiers(step) != 0) {
        int fetchId = lastFetchIdsByBlock.getInt(block);
        Fetch fetch = fetchesById.get(fetchId);
        if (fetch == null && (fetchId < 0 || recordFetchCount++ < MAX_RECORD_FETCHES_PER_ROUND)) {
          fetch = new Fetch(fetchId < 0, round);
          fetchesById.put(fetchId, fetch);
          fetches.add(fetch);
        }
        if (fetch != null) {
          addStep(fetch, taken, step);
        }
      }
      if (block != Addresses.NONE) {
        setElement(lastRoundsByBlock, block, round);
      }
    }
  }

  private void addStep(Fetch fetch, TakenRound taken, int step) {
    int previousRound = lastRoundsByBlock.getInt(taken.getBlock(step));
    fetch.lastRound = getRoundCount() - 1;
    fetch.firstPreviousRound = Math.min(fetch.firstPreviousRound, previousRound);
    fetch.lastPreviousRound = Math.max(fetch.lastPreviousRound, previousRound);
    if (fetch.lastRound == fetch.firstRound && !fetch.isChart) {
      for (int tier = Addresses.TOP_LEVEL; tier < Addresses.TIER_COUNT; tier++) {
        fetch.topReads.add(computeRead(taken.getAddress(step, tier)));
      }
    }
  }

  /** Returns the read of the slot with {@code address} in the directory. */
  long computeRead(int address) {
    int handle = Addresses.getHandle(address);
    StoredArray array = cluster.getDirectory().getArray(handle);
    ExtentName name = array.name();
    CachedPermutation cached = permutationsByHandle.get(handle);
    if (cached == null || cached.counter != name.counter()) {
      cached = new CachedPermutation(name.counter(), cluster.labels.createPermutation(array));
      permutationsByHandle.put(handle, cached);
    }
    return packRead(
        arrayIndexesByCounter.get(name.counter()),
        cached.permutation.getPosition(Addresses.getRank(address)));
  }
}
