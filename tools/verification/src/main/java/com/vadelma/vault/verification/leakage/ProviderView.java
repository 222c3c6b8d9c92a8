package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;
import static com.vadelma.vault.verification.leakage.GroundTruth.NONE;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one provider can derive from the request logs of all its nodes, arranged by round. */
final class ProviderView {
  /** A stored share. */
  static final class Item {
    final long label;
    final int putRound;
    final int putPosition;

    /** The item's rank in the order of arrival. */
    final int index;

    final List<Read> reads = new ArrayList<>(1);
    int deleteRound = NONE;
    int repairCount;

    /** Whether a node was asked for the item while it did not hold it. */
    boolean wasMissing;

    /** Equal for all items, except that seeded pads are smaller than closing shares. */
    int byteCount;

    long putFingerprint;
    long putTimeMicros;

    /** Ground truth, for scoring only. Null for an unused pad. */
    final GroundTruth.@Nullable Page page;

    private Item(
        long label, int putRound, int putPosition, int index, GroundTruth.@Nullable Page page) {
      this.label = label;
      this.putRound = putRound;
      this.putPosition = putPosition;
      this.index = index;
      this.page = page;
    }

    boolean holdsRecord(long record) {
      return page != null && page.holdsRecord(record);
    }

    @SuppressWarnings("ReferenceEquality") // Pages have identity.
    boolean isSamePage(Item other) {
      return page != null && page == other.page;
    }

    /** Returns the round of the item's first read, or else of its deletion, or else NONE. */
    int getEndRound() {
      return reads.isEmpty() ? deleteRound : reads.getFirst().round;
    }

    List<GroundTruth.Entry> getEntries() {
      return page == null ? List.of() : page.entries;
    }
  }

  /** A read of an item at {@code position} of a request for {@code batchSize} labels. */
  static final class Read {
    final Item item;
    final int round;
    final int position;
    final int batchSize;

    /** The number of earlier get requests of the round. */
    final int batchRank;

    /** The number of hedges and retries that asked for the item again. */
    int copyCount;

    final long timeMicros;

    private Read(Item item, int round, int position, Batch batch, int batchRank) {
      this.item = item;
      this.round = round;
      this.position = position;
      this.batchSize = batch.labels().length;
      this.batchRank = batchRank;
      this.timeMicros = batch.timeMicros();
    }

    int getAge() {
      return round - item.putRound;
    }
  }

  final List<Item> items = new ArrayList<>();

  /** The puts of the directory backup by fingerprint, in order of arrival. */
  final Map<Long, Batch> backupPuts = new LinkedHashMap<>();

  private final GroundTruth truth;
  private final List<List<Item>> putsByRound;
  private final List<List<Read>> readsByRound;
  private final int[] getBatchCounts;
  private final Long2ObjectOpenHashMap<Item> itemsByLabel = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<Item>> itemsByExtent = new Long2ObjectOpenHashMap<>();

  /** Takes the {@code batches} of all nodes in order of arrival. */
  ProviderView(List<Batch> batches, GroundTruth truth) {
    this.truth = truth;
    putsByRound = createLists(truth.getRoundCount());
    readsByRound = createLists(truth.getRoundCount());
    getBatchCounts = new int[truth.getRoundCount()];
    // A provider recognizes the extents of the backup, because they break the shape of rounds.
    var dataExtents = new LongOpenHashSet();
    batches.stream()
        .filter(
            batch -> batch.isPut() && Arrays.stream(batch.labels()).anyMatch(truth::isPageLabel))
        .forEach(batch -> dataExtents.add(batch.extent()));
    for (Batch batch : batches) {
      if (batch.isPut() && !dataExtents.contains(batch.extent())) {
        backupPuts.putIfAbsent(batch.computeFingerprint(), batch);
      } else if (batch.isPut()) {
        addPut(batch);
      } else if (batch.isGet()) {
        addGet(batch);
      } else if (batch.isDelete()) {
        addDelete(batch);
      } else if (batch.operation().equals(Batch.REPAIR)) {
        findItems(batch).forEach(item -> item.repairCount++);
      }
    }
  }

  /** Returns the items written in {@code round}, which may be out of range. */
  List<Item> getPuts(int round) {
    return round < 0 || round >= putsByRound.size() ? List.of() : putsByRound.get(round);
  }

  /** Returns the reads of {@code round}, which may be out of range. */
  List<Read> getReads(int round) {
    return round < 0 || round >= readsByRound.size() ? List.of() : readsByRound.get(round);
  }

  boolean hasItem(long label) {
    return itemsByLabel.containsKey(label);
  }

  /** Returns the bucket of the rounds by which the item is younger than the pages being swept. */
  int computeCursorOffset(Read read) {
    return computeBucket(read.item.putRound - truth.cursorRounds.getInt(read.round));
  }

  /**
   * Summarizes an item's history: size, request count, side of the sweep cursor and age at its end.
   */
  long computeLifetime(Item item) {
    if (item.reads.isEmpty()) {
      int age = item.deleteRound == NONE ? NONE : computeBucket(item.deleteRound - item.putRound);
      return combineFeatures(item.byteCount, 0, age);
    }
    Read first = item.reads.getFirst();
    return combineFeatures(
        item.byteCount,
        computeBucket(item.reads.size()),
        Integer.signum(computeCursorOffset(first)),
        computeBucket(first.getAge()));
  }

  private static <T> List<List<T>> createLists(int count) {
    return Stream.<List<T>>generate(ArrayList::new).limit(count).toList();
  }

  private void addPut(Batch batch) {
    int round = truth.findRound(batch);
    long fingerprint = batch.computeFingerprint();
    for (long label : batch.labels()) {
      if (!itemsByLabel.containsKey(label)) {
        List<Item> puts = putsByRound.get(round);
        var item = new Item(label, round, puts.size(), items.size(), truth.findPage(label));
        item.byteCount = batch.itemBytes();
        item.putFingerprint = fingerprint;
        item.putTimeMicros = batch.timeMicros();
        items.add(item);
        puts.add(item);
        itemsByLabel.put(label, item);
        itemsByExtent.computeIfAbsent(batch.extent(), _ -> new ArrayList<>()).add(item);
      }
    }
  }

  private void addGet(Batch batch) {
    List<Item> requested = findItems(batch);
    Arrays.stream(batch.missingLabels())
        .filter(this::hasItem)
        .forEach(label -> itemsByLabel.get(label).wasMissing = true);
    int round = truth.findRound(batch);
    if (requested.stream().allMatch(item -> wasJustRead(item, batch))) {
      // A new leader's refill repeats labels too, but it is no hedge of its predecessor's request.
      requested.stream()
          .map(item -> item.reads.getLast())
          .filter(read -> truth.hasSameLeader(read.round, round))
          .forEach(read -> read.copyCount++);
      return;
    }
    for (int position = 0; position < requested.size(); position++) {
      var read = new Read(requested.get(position), round, position, batch, getBatchCounts[round]);
      read.item.reads.add(read);
      readsByRound.get(round).add(read);
    }
    getBatchCounts[round]++;
  }

  private static boolean wasJustRead(Item item, Batch batch) {
    return !item.reads.isEmpty()
        && batch.timeMicros() - item.reads.getLast().timeMicros < Batch.COPY_WINDOW_MICROS;
  }

  private List<Item> findItems(Batch batch) {
    return Arrays.stream(batch.labels()).filter(this::hasItem).mapToObj(itemsByLabel::get).toList();
  }

  private void addDelete(Batch batch) {
    int round = truth.findRound(batch);
    for (long extent : batch.labels()) {
      // The control run of the write-order sweep deletes single labels.
      Item single = itemsByLabel.get(extent);
      List<Item> deleted = single != null ? List.of(single) : itemsByExtent.remove(extent);
      if (deleted != null) {
        deleted.stream()
            .filter(item -> item.deleteRound == NONE)
            .forEach(item -> item.deleteRound = round);
      }
    }
  }
}
