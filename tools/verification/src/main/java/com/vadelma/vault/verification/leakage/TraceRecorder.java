package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.common.Membership.PROVIDER_COUNT;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.verification.leakage.ReadTrace.Fetch;
import com.vadelma.vault.verification.leakage.ReadTrace.LabelRead;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Builds a {@link ReadTrace} from the providers' requests and the shard's ground truth. A
 * <em>unit</em> is a chart, or a record outside charts; it has the index of its first record.
 */
final class TraceRecorder implements ShardObserver, VirtualClient.Listener {
  /** Two labels of one request are paired if at most this many slots were written between them. */
  private static final int PAIR_DISTANCE_SLOTS = 300;

  /** The fetch index of a page that is read outside rounds. Providers are told which those are. */
  private static final int BACKGROUND = -2;

  final ReadTrace trace = new ReadTrace();

  private final WorkloadGenerator generator;
  private final SlotDecoder decoder;
  private final Long2ObjectMap<ExtentTruth> extents = new Long2ObjectOpenHashMap<>();
  private final Long2IntMap recordsByTag = new Long2IntOpenHashMap();

  /** By unit, the round of the last store or miss. */
  private final int[] accessRounds;

  /** By unit, the index of its last miss in the trace. */
  private final int[] fetchIndexes;

  /** The units whose last access was a store. */
  private final BitSet storedUnits = new BitSet();

  /** The units for whose latest fetch no page has been read. */
  private final boolean[] hasNewFetch;

  /** By provider, the slots of the shares that the current round has read. */
  private final List<LongList> roundSlots =
      Stream.<LongList>generate(LongArrayList::new).limit(PROVIDER_COUNT).toList();

  private boolean isInRound;
  private int sweptRound;
  private int flushPosition;
  private int flushedSlotCount;
  private int logPageCount;
  private int readPageCount;
  private int sweptPageCount;

  record PageCounts(int flushed, int logged, int read, int swept) {}

  private static final class ExtentTruth {
    final int[] putRounds = new int[Slots.MAX_EXTENT_SLOTS];

    /** The slots that were written before each slot's flush. */
    final int[] flushPositions = new int[Slots.MAX_EXTENT_SLOTS];

    /** For each page that was read, the fetch that needed it. */
    final int[] fetchIndexes = new int[Slots.MAX_EXTENT_SLOTS];

    /** By provider, the distance from each share's slot to its page's. */
    final int[][] pageDistances = new int[PROVIDER_COUNT][Slots.MAX_EXTENT_SLOTS];
  }

  TraceRecorder(WorkloadGenerator generator, SlotDecoder decoder) {
    this.generator = generator;
    this.decoder = decoder;
    accessRounds = new int[generator.getRecordCount()];
    Arrays.fill(accessRounds, ReadTrace.NONE);
    fetchIndexes = accessRounds.clone();
    hasNewFetch = new boolean[accessRounds.length];
  }

  PageCounts getPageCounts() {
    return new PageCounts(flushedSlotCount, logPageCount, readPageCount, sweptPageCount);
  }

  @Override
  public void onFetchSubmitted(int record, RecordTag tag) {
    recordsByTag.put(tag.high(), record);
    hasNewFetch[generator.findUnit(record)] = true;
  }

  /** The first store of a chart is no access, because its records are loaded at different times. */
  @Override
  public void onStoreApplied(int record, boolean isInitial) {
    if (record == generator.findUnit(record) && !(isInitial && generator.isInChart(record))) {
      recordAccess(record, true);
    }
  }

  private void recordAccess(int unit, boolean isStore) {
    accessRounds[unit] = trace.getRoundCount();
    storedUnits.set(unit, isStore);
    if (generator.isInChart(unit)) {
      trace.chartAccessRounds.add(trace.getRoundCount());
    }
  }

  /** All four shares of a slot are put together, so one provider's puts give their rounds. */
  void onShareWritten(int provider, long slot) {
    if (provider == 0) {
      getExtent(slot).putRounds[Slots.getOffset(slot)] = trace.getRoundCount();
      getExtent(slot).flushPositions[Slots.getOffset(slot)] = flushPosition;
      flushedSlotCount++;
    }
  }

  /** Call it before each request, since one put holds one flush. */
  void onRequestStarted() {
    flushPosition = flushedSlotCount;
  }

  void onShareRead(int provider, long slot) {
    if (findFetchIndex(provider, slot) != BACKGROUND) {
      roundSlots.get(provider).add(slot);
    }
  }

  @Override
  public void onPageWritten(int shard, PagePlacement page, List<EntryTruth> entries) {
    if (page.isLogPage()) {
      logPageCount++;
      return;
    }
    for (int provider = 0; provider < PROVIDER_COUNT; provider++) {
      long slot = decoder.decodeSlot(provider, page.labels().get(provider));
      getExtent(slot).pageDistances[provider][Slots.getOffset(slot)] = (int) (page.slot() - slot);
    }
  }

  @Override
  public void onBackgroundRequestStarted(int shard, BackgroundRequest kind) {
    isInRound = false;
  }

  @Override
  public void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {
    readPageCount++;
    if (swept) {
      sweptPageCount++;
      sweptRound = Math.max(sweptRound, getExtent(slot).putRounds[Slots.getOffset(slot)]);
    }
    int fetchIndex = isInRound ? ReadTrace.NONE : BACKGROUND;
    for (RecordTag tag : requestedTags) {
      fetchIndex = Math.max(fetchIndex, recordMiss(recordsByTag.get(tag.high())));
    }
    getExtent(slot).fetchIndexes[Slots.getOffset(slot)] = fetchIndex;
  }

  /**
   * Returns the index of the fetch that needs {@code record}, or ReadTrace.NONE if it is not
   * scored.
   */
  private int recordMiss(int record) {
    int unit = generator.findUnit(record);
    if (hasNewFetch[unit]) {
      hasNewFetch[unit] = false;
      fetchIndexes[unit] = ReadTrace.NONE;
      boolean isChart = generator.isInChart(unit);
      if (trace.isScoring()
          && accessRounds[unit] != ReadTrace.NONE
          && (isChart || generator.fitsInOnePage(record))) {
        fetchIndexes[unit] = trace.fetches.size();
        trace.fetches.add(
            new Fetch(
                fetchIndexes[unit],
                trace.getRoundCount(),
                accessRounds[unit],
                storedUnits.get(unit),
                isChart));
      }
      recordAccess(unit, false);
    }
    return fetchIndexes[unit];
  }

  /** Ends the previous round, unless it had only a log batch. */
  @Override
  public void onRoundStarted(int shard, long round) {
    isInRound = true;
    if (roundSlots.getFirst().isEmpty()) {
      return;
    }
    for (int provider = 0; provider < PROVIDER_COUNT; provider++) {
      if (trace.isScoring()) {
        trace.addRequest(listLabels(provider));
      }
      roundSlots.get(provider).clear();
    }
    trace.endRound(logPageCount + readPageCount, sweptRound);
  }

  private List<LabelRead> listLabels(int provider) {
    // In slot order, the label with the nearest flush is a neighbor.
    long[] slots = roundSlots.get(provider).longStream().sorted().toArray();
    var labels = new ArrayList<LabelRead>(slots.length);
    for (int index = 0; index < slots.length; index++) {
      long slot = slots[index];
      labels.add(
          new LabelRead(
              getExtent(slot).putRounds[Slots.getOffset(slot)],
              (index > 0 && isPair(slot, slots[index - 1]))
                  || (index + 1 < slots.length && isPair(slot, slots[index + 1])),
              findPageSlot(provider, slot) == slot,
              findFetchIndex(provider, slot)));
    }
    return labels;
  }

  private boolean isPair(long slot, long otherSlot) {
    return Math.abs(getFlushPosition(slot) - getFlushPosition(otherSlot)) <= PAIR_DISTANCE_SLOTS;
  }

  private int getFlushPosition(long slot) {
    return getExtent(slot).flushPositions[Slots.getOffset(slot)];
  }

  private long findPageSlot(int provider, long shareSlot) {
    return shareSlot + getExtent(shareSlot).pageDistances[provider][Slots.getOffset(shareSlot)];
  }

  private int findFetchIndex(int provider, long shareSlot) {
    long pageSlot = findPageSlot(provider, shareSlot);
    return getExtent(pageSlot).fetchIndexes[Slots.getOffset(pageSlot)];
  }

  private ExtentTruth getExtent(long slot) {
    return extents.computeIfAbsent(Slots.getExtentNumber(slot), _ -> new ExtentTruth());
  }
}
