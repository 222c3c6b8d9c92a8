package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.instrumentation.TruthEvent;
import com.vadelma.vault.verification.instrumentation.TruthEvent.EventType;
import com.vadelma.vault.verification.leakage.SentRequests.Send;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the gateways of a one-shard cluster really did. Rounds are numbered across all leaders. A
 * round is a read round with the log batches, flushes and background reads that follow it.
 *
 * <p>Tests are given the rounds of requests, the boundaries of rounds and the sweep cursor, all of
 * which a provider could estimate. The rest only trains and scores them.
 */
final class GroundTruth {
  static final int NONE = -1;
  private static final int PAGE_HEADER_VALUES = 6;
  private static final int ENTRY_VALUES = 5;

  /** An entry of a page; {@code record} is the start of the record's tag. */
  record Entry(long record, long version, int fragmentIndex) {
    Entry toFirstFragment() {
      return new Entry(record, version, 0);
    }
  }

  /** A page and the round that wrote it. Pages are compared by identity. */
  static final class Page {
    final int round;
    final boolean isLogPage;

    /** Its label at provider 0. */
    final long label;

    final List<Entry> entries = new ArrayList<>(2);

    /** The indexes of the read requests that began to read the page. */
    int[] readRequests = IntArrays.EMPTY_ARRAY;

    /** Whether a client waited for a read of the page. */
    boolean wasRequested;

    /** Whether a get of one of its labels failed since its last read began. */
    boolean hasFailedGet;

    /** The same for a share, which also fails without a get if its nodes are unreachable. */
    boolean hasFailedShare;

    /**
     * One for each leader that read it, and one for each retry after such a failure. Any other
     * retry may send only the gets that were omitted because their nodes were unreachable.
     */
    int allowedReadCount;

    /** Whether one leader read it twice with no failure in between. */
    boolean wasRereadWithoutFault;

    private long lastReadingLeader = NONE;

    Page(int round, boolean isLogPage, long label) {
      this.round = round;
      this.isLogPage = isLogPage;
      this.label = label;
    }

    /** Returns the last of {@link #readRequests} up to {@code maxReadRequest}, or NONE. */
    int findReadRequest(int maxReadRequest) {
      for (int index = readRequests.length - 1; index >= 0; index--) {
        if (readRequests[index] <= maxReadRequest) {
          return readRequests[index];
        }
      }
      return NONE;
    }

    boolean holdsRecord(long record) {
      return entries.stream().anyMatch(entry -> entry.record == record);
    }
  }

  /**
   * A store or cache miss of a record that fits in one page, with its previous one if any.
   *
   * @param page the log page of a store, or the page that a miss read
   */
  record Access(int round, long record, boolean isStore, Page page, @Nullable Access previous) {}

  /** A provider tells these apart by the age of their labels, or by an earlier read. */
  enum ReadKind {
    ROUND,
    SWEEP,
    REREAD
  }

  /** The gets that leave together, for all providers. */
  record ReadRequest(ReadKind kind, int round) {}

  /** {@code leader} identifies a leader by the time of its start. */
  private record RoundEvents(long timeMicros, long leader, List<TruthEvent> events) {}

  final SentRequests sentRequests = new SentRequests();
  final List<ReadRequest> readRequests = new ArrayList<>();
  final List<Access> accesses = new ArrayList<>();
  final IntList leaderStartRounds = new IntArrayList();

  /** For each round, the newest round that wrote a page swept so far. */
  final IntList cursorRounds = new IntArrayList();

  /** For each backup page, its label at provider 1 by its label at provider 0. */
  final Long2LongMap backupLabelPairs = new Long2LongOpenHashMap();

  final IntList readCounts = new IntArrayList();
  final IntList sweepCounts = new IntArrayList();
  private final LongArrayList roundTimesMicros = new LongArrayList();
  private final Long2ObjectOpenHashMap<Page> pagesByLabel = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Page> pagesBySlot = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Access> lastAccesses = new Long2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap fragmentCounts = new Long2IntOpenHashMap();

  private final Long2ObjectOpenHashMap<Entry> lastVersions = new Long2ObjectOpenHashMap<>();
  private final Object2IntOpenHashMap<Entry> overwriteRounds = new Object2IntOpenHashMap<>();
  private final LongSet knownLeaders = new LongOpenHashSet();
  private int cursorRound;

  /**
   * Reads and merges the files of all gateways.
   *
   * @param roundMicros a log batch that leaves this long after a round's start begins a new round
   */
  static GroundTruth readDirectory(Path directory, long roundMicros) throws IOException {
    List<RoundEvents> rounds = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        readRounds(file, rounds);
      }
    }
    rounds.sort(Comparator.comparingLong(RoundEvents::timeMicros));
    var truth = new GroundTruth();
    rounds.forEach(events -> truth.addEvents(events, roundMicros));
    truth.sentRequests.indexReconstructions();
    return truth;
  }

  int getRoundCount() {
    return roundTimesMicros.size();
  }

  long getRoundMicros(int round) {
    return roundTimesMicros.getLong(round);
  }

  /** Returns the number of rounds that started before {@code timeMicros}. */
  int countRoundsBefore(long timeMicros) {
    int index = Arrays.binarySearch(roundTimesMicros.elements(), 0, getRoundCount(), timeMicros);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the round in which {@code batch} left the gateway, or else the one at its arrival. */
  int findRound(Batch batch) {
    Send send = sentRequests.findSend(batch);
    return send != null ? send.round() : Math.max(0, countRoundsBefore(batch.timeMicros()) - 1);
  }

  boolean isPageLabel(long label) {
    return pagesByLabel.containsKey(label);
  }

  /** Returns how often the page with {@code label} may be read; 0 for parity or an unused pad. */
  int countAllowedReads(long label) {
    Page page = findPage(label);
    return page != null ? page.allowedReadCount : 0;
  }

  /** Returns null for parity or an unused pad. */
  @Nullable Page findPage(long label) {
    return pagesByLabel.get(label);
  }

  /** Returns whether every entry of a page that has some was overwritten up to {@code round}. */
  boolean isOverwritten(Page page, int round) {
    return !page.entries.isEmpty()
        && page.entries.stream()
            .allMatch(
                entry ->
                    overwriteRounds.getOrDefault(entry.toFirstFragment(), Integer.MAX_VALUE)
                        <= round);
  }

  /** Returns the records that fit in one page, the most often stored first. */
  List<Long> rankRecords() {
    var storeCounts = new Long2IntOpenHashMap();
    accesses.stream().filter(Access::isStore).forEach(store -> storeCounts.addTo(store.record, 1));
    return storeCounts
        .keySet()
        .longStream()
        .boxed()
        .sorted(Comparator.comparingInt(record -> -storeCounts.get((long) record)))
        .toList();
  }

  private static void readRounds(Path file, List<RoundEvents> rounds) throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int version = input.readInt();
      if (version != TruthEvent.FORMAT_VERSION) {
        throw new IOException(file + " has the unknown format version " + version);
      }
      List<TruthEvent> events = new ArrayList<>();
      long leader = NONE;
      while (true) {
        TruthEvent event = TruthEvent.readEvent(input);
        switch (event.type()) {
          case LEADER_STARTED, ROUND_STARTED -> {
            events = new ArrayList<>();
            leader = event.type() == EventType.LEADER_STARTED ? event.values()[0] : leader;
            rounds.add(new RoundEvents(event.values()[0], leader, events));
          }
          default -> events.add(event);
        }
      }
    } catch (EOFException endOfFile) {
      // The file has no trailer, and a killed gateway may leave a partial last event.
    }
  }

  private void addEvents(RoundEvents roundEvents, long roundMicros) {
    boolean hasReads =
        roundEvents.events.stream()
            .map(TruthEvent::type)
            .takeWhile(type -> type != EventType.SWEEP_STARTED && type != EventType.REREAD_STARTED)
            .anyMatch(type -> type == EventType.PAGE_READ);
    boolean startsLeader = knownLeaders.add(roundEvents.leader);
    if (startsLeader) {
      leaderStartRounds.add(getRoundCount());
    }
    if (startsLeader
        || hasReads
        || roundEvents.timeMicros - roundTimesMicros.topLong() >= roundMicros) {
      roundTimesMicros.add(roundEvents.timeMicros);
      readCounts.add(0);
      sweepCounts.add(0);
      cursorRounds.add(cursorRound);
    }
    int round = getRoundCount() - 1;
    if (hasReads) {
      readRequests.add(new ReadRequest(ReadKind.ROUND, round));
    }
    roundEvents.events.forEach(event -> addEvent(event, round, roundEvents.leader));
    roundEvents.events.clear();
    cursorRounds.set(round, cursorRound);
  }

  private void addEvent(TruthEvent event, int round, long leader) {
    long[] values = event.values();
    switch (event.type()) {
      case SWEEP_STARTED -> readRequests.add(new ReadRequest(ReadKind.SWEEP, round));
      case REREAD_STARTED -> readRequests.add(new ReadRequest(ReadKind.REREAD, round));
      case PAGE_WRITTEN -> addWrite(round, values);
      case PAGE_READ -> addRead(round, leader, values);
      case PAGE_READ_FAILED ->
          Objects.requireNonNull(pagesBySlot.get(values[0]), "page of a read").hasFailedShare =
              true;
      case BACKUP_PAGE_WRITTEN -> backupLabelPairs.put(values[0], values[1]);
      case PUT_SENT -> sentRequests.addPut(values, round);
      case GET_SENT ->
          sentRequests.addGet(values, round, readRequests.size() - 1, this::isPageLabel);
      case GET_FAILED ->
          Arrays.stream(values)
              .filter(this::isPageLabel)
              .forEach(label -> pagesByLabel.get(label).hasFailedGet = true);
      case LEADER_STARTED, ROUND_STARTED ->
          throw new IllegalStateException("event " + event.type() + " is inside a round");
    }
  }

  private void addWrite(int round, long[] values) {
    var page = new Page(round, values[1] == 1, values[2]);
    pagesBySlot.put(values[0], page);
    for (int i = 2; i < PAGE_HEADER_VALUES; i++) {
      pagesByLabel.put(values[i], page);
    }
    for (int i = PAGE_HEADER_VALUES; i < values.length; i += ENTRY_VALUES) {
      page.entries.add(new Entry(values[i], values[i + 1], (int) values[i + 2]));
      if (values[i + 4] == 0) {
        addStore(page, page.entries.getLast().toFirstFragment(), (int) values[i + 3]);
      }
    }
  }

  /** Counts only the first page of a store, since a stalled log batch is sent again. */
  private void addStore(Page page, Entry version, int fragmentCount) {
    Entry previous = lastVersions.put(version.record, version);
    if (!version.equals(previous)) {
      if (previous != null) {
        overwriteRounds.put(previous, page.round);
      }
      fragmentCounts.put(version.record, fragmentCount);
      addAccess(page.round, version.record, true, page);
    }
  }

  private void addRead(int round, long leader, long[] values) {
    readCounts.set(round, readCounts.getInt(round) + 1);
    Page page = Objects.requireNonNull(pagesBySlot.get(values[0]), "page of a read");
    page.readRequests = Arrays.copyOf(page.readRequests, page.readRequests.length + 1);
    page.readRequests[page.readRequests.length - 1] = readRequests.size() - 1;
    page.wasRequested |= values.length > 2;
    if (page.lastReadingLeader != leader || page.hasFailedGet) {
      page.allowedReadCount++;
    } else if (!page.hasFailedShare || readRequests.getLast().kind() != ReadKind.REREAD) {
      page.wasRereadWithoutFault = true;
    }
    page.lastReadingLeader = leader;
    page.hasFailedGet = false;
    page.hasFailedShare = false;
    if (values[1] == 1) {
      sweepCounts.set(round, sweepCounts.getInt(round) + 1);
      cursorRound = Math.max(cursorRound, page.round);
    }
    Arrays.stream(values)
        .skip(2)
        .distinct()
        .forEach(record -> addAccess(round, record, false, page));
  }

  private void addAccess(int round, long record, boolean isStore, Page page) {
    if (fragmentCounts.get(record) == 1) {
      var access = new Access(round, record, isStore, page, lastAccesses.get(record));
      accesses.add(access);
      lastAccesses.put(record, access);
    }
  }
}
