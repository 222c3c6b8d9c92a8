package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.instrumentation.TruthEvent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the gateways of a one-shard cluster really did. Rounds are numbered across all leaders.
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
    final List<Entry> entries = new ArrayList<>(2);

    /** The number of rounds that read the page. */
    int readCount;

    /** Whether a client waited for a read of the page. */
    boolean wasRequested;

    /** Whether a get of one of its labels failed since its last read began. */
    boolean hasFailedGet;

    /** Whether one leader read it twice with no such failure in between. */
    boolean wasRereadWithoutFault;

    private long lastReadingLeader = NONE;

    Page(int round) {
      this.round = round;
    }

    boolean holdsRecord(long record) {
      return entries.stream().anyMatch(entry -> entry.record == record);
    }
  }

  /** A store or cache miss of a record that fits in one page, with its previous one if any. */
  record Access(int round, long record, boolean isStore, @Nullable Access previous) {}

  /** {@code leader} identifies a leader by the time of its first round. */
  private record RoundEvents(long timeMicros, long leader, List<TruthEvent> events) {}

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

  /** By fingerprint, pairs of send time and round. */
  private final Long2ObjectOpenHashMap<LongArrayList> sends = new Long2ObjectOpenHashMap<>();

  private final Long2ObjectOpenHashMap<Entry> lastVersions = new Long2ObjectOpenHashMap<>();
  private final Object2IntOpenHashMap<Entry> overwriteRounds = new Object2IntOpenHashMap<>();
  private int cursorRound;

  /** Reads and merges the files of all gateways. */
  static GroundTruth readDirectory(Path directory) throws IOException {
    List<RoundEvents> rounds = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        readRounds(file, rounds);
      }
    }
    rounds.sort(Comparator.comparingLong(RoundEvents::timeMicros));
    var truth = new GroundTruth();
    rounds.forEach(truth::addRound);
    return truth;
  }

  int getRoundCount() {
    return roundTimesMicros.size();
  }

  /** Returns the number of rounds that started before {@code timeMicros}. */
  int countRoundsBefore(long timeMicros) {
    int index = Arrays.binarySearch(roundTimesMicros.elements(), 0, getRoundCount(), timeMicros);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the round in which {@code batch} left the gateway, or else the one at its arrival. */
  int findRound(Batch batch) {
    LongArrayList candidates = sends.get(batch.computeFingerprint());
    for (int i = 0; candidates != null && i < candidates.size(); i += 2) {
      if (candidates.getLong(i) >= batch.timeMicros() - Batch.COPY_WINDOW_MICROS) {
        return (int) candidates.getLong(i + 1);
      }
    }
    return Math.max(0, countRoundsBefore(batch.timeMicros()) - 1);
  }

  boolean hasSameLeader(int round, int otherRound) {
    return leaderStartRounds
        .intStream()
        .allMatch(start -> (start <= round) == (start <= otherRound));
  }

  boolean isPageLabel(long label) {
    return pagesByLabel.containsKey(label);
  }

  /** Returns null for an unused pad. */
  @Nullable Page findPage(long label) {
    return pagesByLabel.get(label);
  }

  /** Returns the number of rounds in which a gateway sent a request equal to {@code batch}. */
  long countSendingRounds(Batch batch) {
    LongArrayList pairs = sends.getOrDefault(batch.computeFingerprint(), new LongArrayList());
    return IntStream.range(0, pairs.size() / 2)
        .mapToLong(index -> pairs.getLong(2 * index + 1))
        .distinct()
        .count();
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
          case LEADER_STARTED -> {
            leader = NONE;
            events = new ArrayList<>();
          }
          case ROUND_STARTED -> {
            events = new ArrayList<>();
            leader = leader == NONE ? event.values()[0] : leader;
            rounds.add(new RoundEvents(event.values()[0], leader, events));
          }
          default -> events.add(event);
        }
      }
    } catch (EOFException endOfFile) {
      // The file has no trailer, and a killed gateway may leave a partial last event.
    }
  }

  private void addRound(RoundEvents roundEvents) {
    int round = getRoundCount();
    roundTimesMicros.add(roundEvents.timeMicros);
    if (roundEvents.timeMicros == roundEvents.leader) {
      leaderStartRounds.add(round);
    }
    readCounts.add(0);
    sweepCounts.add(0);
    for (TruthEvent event : roundEvents.events) {
      long[] values = event.values();
      switch (event.type()) {
        case PAGE_WRITTEN -> addWrite(round, values);
        case PAGE_READ -> addRead(round, roundEvents.leader, values);
        case BACKUP_PAGE_WRITTEN -> backupLabelPairs.put(values[0], values[1]);
        case GET_FAILED ->
            Arrays.stream(values)
                .filter(this::isPageLabel)
                .forEach(label -> pagesByLabel.get(label).hasFailedGet = true);
        default -> {
          LongArrayList times = sends.computeIfAbsent(values[1], _ -> new LongArrayList(6));
          times.add(values[0]);
          times.add(round);
        }
      }
    }
    roundEvents.events.clear();
    cursorRounds.add(cursorRound);
  }

  private void addWrite(int round, long[] values) {
    var page = new Page(round);
    pagesBySlot.put(values[0], page);
    for (int i = 2; i < PAGE_HEADER_VALUES; i++) {
      pagesByLabel.put(values[i], page);
    }
    for (int i = PAGE_HEADER_VALUES; i < values.length; i += ENTRY_VALUES) {
      page.entries.add(new Entry(values[i], values[i + 1], (int) values[i + 2]));
      if (values[i + 4] == 0) {
        Entry version = page.entries.getLast().toFirstFragment();
        Entry previous = lastVersions.put(version.record, version);
        if (previous != null && !previous.equals(version)) {
          overwriteRounds.put(previous, round);
        }
        fragmentCounts.put(values[i], (int) values[i + 3]);
        addAccess(round, values[i], true);
      }
    }
  }

  private void addRead(int round, long leader, long[] values) {
    readCounts.set(round, readCounts.getInt(round) + 1);
    Page page = pagesBySlot.get(values[0]);
    if (page != null) {
      page.readCount++;
      page.wasRequested |= values.length > 2;
      page.wasRereadWithoutFault |= page.lastReadingLeader == leader && !page.hasFailedGet;
      page.lastReadingLeader = leader;
      page.hasFailedGet = false;
    }
    if (values[1] == 1 && page != null) {
      sweepCounts.set(round, sweepCounts.getInt(round) + 1);
      cursorRound = Math.max(cursorRound, page.round);
    }
    Arrays.stream(values).skip(2).distinct().forEach(record -> addAccess(round, record, false));
  }

  private void addAccess(int round, long record, boolean isStore) {
    if (fragmentCounts.get(record) == 1) {
      var access = new Access(round, record, isStore, lastAccesses.get(record));
      accesses.add(access);
      lastAccesses.put(record, access);
    }
  }
}
