package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;
import static com.vadelma.vault.verification.leakage.GroundTruth.NONE;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.leakage.GroundTruth.Page;
import com.vadelma.vault.verification.leakage.GroundTruth.ReadKind;
import com.vadelma.vault.verification.leakage.SentRequests.PutBatch;
import com.vadelma.vault.verification.leakage.SentRequests.Reconstruction;
import com.vadelma.vault.verification.leakage.SentRequests.Send;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one provider can derive from the request logs of all its nodes, arranged by round. */
final class ProviderView {
  private static final int MAX_HEDGE_LAG_REQUESTS = 32;

  /** A stored share. Parity is none, because a provider knows which nodes hold it. */
  static final class Item {
    final long label;
    final PutBatch putBatch;
    final int putRound;

    /** The first node that received the item. */
    final int node;

    /** The index in that node's request, which is the row of a striped item. */
    final int putPosition;

    /** The item's rank in the order of arrival. */
    final int index;

    final List<Read> reads = new ArrayList<>(1);
    int deleteRound = NONE;
    int repairCount;

    /** Whether a node was asked for the item while it did not hold it. */
    boolean wasMissing;

    final long putTimeMicros;

    /** Ground truth, for scoring only. Null for an unused pad. */
    final GroundTruth.@Nullable Page page;

    private Item(Batch put, int putPosition, PutBatch putBatch, int index, @Nullable Page page) {
      label = put.labels()[putPosition];
      node = put.node();
      putTimeMicros = put.timeMicros();
      putRound = putBatch.round;
      this.putBatch = putBatch;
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

  /** A read of an item at {@code position} of one node's get. */
  static final class Read {
    final Item item;
    final int round;

    /** The index in {@link GroundTruth#readRequests}. */
    final int request;

    final Batch get;

    /** NONE if the provider infers the read from a get for its stripe's parity. */
    final int position;

    /** The number of earlier gets of the request. */
    final int getRank;

    /** The number of later gets that asked for the item again, as hedges do. */
    int copyCount;

    private Read(Item item, int round, int request, Batch get, int position, int getRank) {
      this.item = item;
      this.round = round;
      this.request = request;
      this.get = get;
      this.position = position;
      this.getRank = getRank;
    }

    int getAge() {
      return round - item.putRound;
    }
  }

  private record SentGet(Batch get, int request) {}

  /** The shares of data extents. */
  final List<Item> items = new ArrayList<>();

  /** The shares of each flush, log batch and log extent's pads, in order of arrival. */
  final Map<PutBatch, List<Item>> itemsByBatch = new LinkedHashMap<>();

  /** The puts of the directory backup by fingerprint, in order of arrival. */
  final Map<Long, Batch> backupPuts = new LinkedHashMap<>();

  private final GroundTruth truth;
  private final int[] flushedCounts;
  private final List<List<Item>> putsByRound;
  private final List<List<Item>> logPutsByRound;
  private final List<List<Read>> readsByRound;
  private final List<List<Read>> readsByRequest;
  private final Long2ObjectOpenHashMap<Item> itemsByLabel = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<Item>> itemsByExtent = new Long2ObjectOpenHashMap<>();

  /** Takes the {@code batches} of all nodes in order of arrival. */
  ProviderView(List<Batch> batches, GroundTruth truth) {
    this.truth = truth;
    putsByRound = createLists(truth.getRoundCount());
    readsByRound = createLists(truth.getRoundCount());
    logPutsByRound = createLists(truth.getRoundCount());
    readsByRequest = createLists(truth.readRequests.size());
    var gets = new ArrayList<SentGet>();
    for (Batch batch : batches) {
      Send send = truth.sentRequests.findSend(batch);
      if (batch.isPut() && send != null) {
        addPut(batch, Objects.requireNonNull(send.putBatch()));
      } else if (batch.isGet() && send != null) {
        gets.add(new SentGet(batch, send.readRequest()));
      } else if (batch.isDelete()) {
        addDelete(batch);
      } else if (batch.operation().equals(Batch.REPAIR)) {
        findItems(batch.labels()).forEach(item -> item.repairCount++);
      }
    }
    // A delayed get may arrive after its hedge.
    gets.sort(Comparator.comparingInt(SentGet::request));
    gets.forEach(this::addGet);
    flushedCounts = putsByRound.stream().mapToInt(List::size).toArray();
    Arrays.parallelPrefix(flushedCounts, Integer::sum);
  }

  int countSharesFlushedBefore(int round) {
    return flushedCounts[round] - getPuts(round).size();
  }

  /** Returns the items of each batch of {@code stream}, in order of arrival. */
  List<List<Item>> listBatches(Request.Put.Stream stream) {
    return itemsByBatch.values().stream()
        .filter(batch -> batch.getFirst().putBatch.stream == stream)
        .toList();
  }

  /** Returns the items that were put together with {@code label}; none if it never arrived. */
  List<Item> getBatchOf(long label) {
    Item item = itemsByLabel.get(label);
    return item == null ? List.of() : itemsByBatch.getOrDefault(item.putBatch, List.of());
  }

  /** Returns the closing shares of the log batches of {@code round}. */
  List<Item> getLogPuts(int round) {
    return logPutsByRound.get(round);
  }

  List<Read> getRequestReads(int request) {
    return readsByRequest.get(request);
  }

  /** Returns whether a hedge repeated {@code read}, or its stripe was first rebuilt soon after. */
  boolean isHedged(Read read) {
    if (!read.item.putBatch.isStriped()) {
      return read.copyCount > 0;
    }
    Reconstruction reconstruction = truth.sentRequests.findReconstruction(read.item.label);
    return reconstruction != null
        && reconstruction.firstReadRequest() >= read.request
        && reconstruction.firstReadRequest() <= read.request + MAX_HEDGE_LAG_REQUESTS;
  }

  /** Returns the items flushed in {@code round}, which may be out of range. */
  List<Item> getPuts(int round) {
    return round < 0 || round >= putsByRound.size() ? List.of() : putsByRound.get(round);
  }

  /** Returns the reads of {@code round}, which may be out of range, without background reads. */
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

  /** Summarizes an item's history: request count, side of the sweep cursor and age at its end. */
  long computeLifetime(Item item) {
    if (item.reads.isEmpty()) {
      int age = item.deleteRound == NONE ? NONE : computeBucket(item.deleteRound - item.putRound);
      return combineFeatures(0, age);
    }
    Read first = item.reads.getFirst();
    return combineFeatures(
        truth.readRequests.get(first.request).kind() == ReadKind.SWEEP ? 1 : 0,
        computeBucket(item.reads.size()),
        Integer.signum(computeCursorOffset(first)),
        computeBucket(first.getAge()));
  }

  private static <T> List<List<T>> createLists(int count) {
    return Stream.<List<T>>generate(ArrayList::new).limit(count).toList();
  }

  private void addPut(Batch put, PutBatch batch) {
    if (batch.stream == Request.Put.Stream.BACKUP) {
      backupPuts.putIfAbsent(put.computeFingerprint(), put);
    } else if (!batch.isParityColumn(put.labels())) {
      for (int position = 0; position < put.labels().length; position++) {
        long label = put.labels()[position];
        if (!hasItem(label)) {
          addItem(
              new Item(put, position, batch, itemsByLabel.size(), truth.findPage(label)),
              put.extent());
        }
      }
    }
  }

  private void addItem(Item item, long extent) {
    itemsByLabel.put(item.label, item);
    itemsByExtent.computeIfAbsent(extent, _ -> new ArrayList<>()).add(item);
    itemsByBatch.computeIfAbsent(item.putBatch, _ -> new ArrayList<>()).add(item);
    if (item.putBatch.stream == Request.Put.Stream.DATA) {
      items.add(item);
      putsByRound.get(item.putRound).add(item);
    } else if (item.putBatch.stream == Request.Put.Stream.LOG) {
      logPutsByRound.get(item.putRound).add(item);
    }
  }

  /**
   * Adds the shares that a read request needs. The other pieces of a reconstruction are no cover:
   * the provider is told which share it rebuilds, even if that share's node is down.
   */
  private void addGet(SentGet sent) {
    findItems(sent.get.missingLabels()).forEach(item -> item.wasMissing = true);
    long[] labels = sent.get.labels();
    for (int position = 0; position < labels.length; position++) {
      Reconstruction reconstruction = truth.sentRequests.findReconstruction(labels[position]);
      Item item = itemsByLabel.get(labels[position]);
      if (item == null && reconstruction != null) {
        findItems(reconstruction.labels()).forEach(member -> tryAddRead(member, sent, NONE));
      } else if (item != null && !tryAddRead(item, sent, position) && !item.reads.isEmpty()) {
        item.reads.getLast().copyCount++;
      }
    }
  }

  /** Returns false unless a read of the item's page has begun since the item's last read. */
  private boolean tryAddRead(Item item, SentGet sent, int position) {
    int lastRequest = item.reads.isEmpty() ? NONE : item.reads.getLast().request;
    if (item.page == null || item.page.findReadRequest(sent.request) <= lastRequest) {
      return false;
    }
    GroundTruth.ReadRequest request = truth.readRequests.get(sent.request);
    List<Read> reads = readsByRequest.get(sent.request);
    int getRank =
        reads.isEmpty()
            ? 0
            : reads.getLast().getRank + (reads.getLast().get.equals(sent.get) ? 0 : 1);
    var read = new Read(item, request.round(), sent.request, sent.get, position, getRank);
    item.reads.add(read);
    reads.add(read);
    if (request.kind() == ReadKind.ROUND) {
      readsByRound.get(read.round).add(read);
    }
    return true;
  }

  private List<Item> findItems(long[] labels) {
    return Arrays.stream(labels).filter(this::hasItem).mapToObj(itemsByLabel::get).toList();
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
