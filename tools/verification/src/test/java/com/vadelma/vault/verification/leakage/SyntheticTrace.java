package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver.EntryTruth;
import com.vadelma.vault.verification.instrumentation.GroundTruthWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Builds one provider's requests and their ground truth, for a write path with a known leak. */
final class SyntheticTrace {
  static final int LABELS_PER_REQUEST = 8;

  private static final int PERIOD_ROUNDS = 20_000;
  private static final int ROUND_COUNT = 3 * PERIOD_ROUNDS;
  private static final int MAX_FLUSH_DELAY_ROUNDS = 8;
  private static final int MAX_LONG_DELAY_ROUNDS = 512;
  private static final long ROUND_MICROS = 10;

  /** Which page a fetch reads. */
  enum WritePath {
    /** The page of the store. */
    DIRECT,
    /** A page that is flushed a few rounds after the store's page, which is never read. */
    SHORT_FLUSH_DELAY,
    /** Like {@link #SHORT_FLUSH_DELAY}, with a delay of up to 512 rounds. */
    LONG_FLUSH_DELAY,
    /** A page whose put time is independent of the store's, whose own page is never read. */
    INDEPENDENT_FLUSH
  }

  /** The ground-truth events of a round, and the labels of its three requests. */
  private record Round(
      List<Consumer<GroundTruthWriter>> events,
      List<Long> storeLabels,
      List<Long> flushLabels,
      List<Long> readLabels) {
    Round() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private final Random random = new Random(1);
  private final List<Round> rounds = Stream.generate(Round::new).limit(ROUND_COUNT).toList();
  private final Map<Long, Integer> chartsByRecord = new HashMap<>();
  private final WritePath writePath;
  private final int readLagRounds;
  private long timeMicros;

  /** Stores and later fetches {@code fetchCount} single records, or charts if they have several. */
  SyntheticTrace(WritePath writePath, int fetchCount, int recordsPerFetch) {
    this(writePath, fetchCount, recordsPerFetch, 0);
  }

  /** A chart's records after the first are read {@code readLagRounds} after its first. */
  SyntheticTrace(WritePath writePath, int fetchCount, int recordsPerFetch, int readLagRounds) {
    this.writePath = writePath;
    this.readLagRounds = readLagRounds;
    for (int fetch = 0; fetch < fetchCount; fetch++) {
      addFetch(fetch, 2 * PERIOD_ROUNDS + fetch, recordsPerFetch);
    }
  }

  /** Writes the ground truth to {@code directory}, and reads it as the suite does. */
  Observation createObservation(Path directory) throws IOException {
    List<Batch> batches = new ArrayList<>();
    try (var writer = new GroundTruthWriter(directory, () -> timeMicros)) {
      writer.onLeaderStarted(0);
      for (Round round : rounds) {
        timeMicros += ROUND_MICROS;
        writer.onRoundStarted(0, 0);
        round.events.forEach(event -> event.accept(writer));
        sendRequest(
            writer,
            batches,
            round.storeLabels,
            labels -> createPut(labels, Request.Put.Stream.LOG));
        sendRequest(
            writer,
            batches,
            round.flushLabels,
            labels -> createPut(labels, Request.Put.Stream.DATA));
        sendRequest(writer, batches, round.readLabels, Request.Get::new);
      }
    }
    GroundTruth truth = GroundTruth.readDirectory(directory, 0);
    var view = new ProviderView(batches, truth);
    var scoredRounds = new BitSet();
    scoredRounds.set(0, truth.getRoundCount());
    return new Observation(
        truth, view, view, List.of(), List.of(), scoredRounds, chartsByRecord, random);
  }

  /** Each requested label is put with fillers, and read with cover of uniformly random ages. */
  private void addFetch(int fetch, int fetchRound, int recordCount) {
    int extraAgeRounds =
        switch (writePath) {
          case DIRECT, SHORT_FLUSH_DELAY -> 0;
          case LONG_FLUSH_DELAY -> MAX_LONG_DELAY_ROUNDS;
          case INDEPENDENT_FLUSH -> PERIOD_ROUNDS;
        };
    int storeRound = fetchRound - drawAge() - extraAgeRounds;
    Round reading = rounds.get(fetchRound);
    for (int index = 0; index < recordCount; index++) {
      var tag = new RecordTag(random.nextLong(), 0);
      if (recordCount > 1) {
        chartsByRecord.put(tag.high(), fetch);
      }
      long storeLabel = writePage(storeRound, tag, false);
      long label =
          switch (writePath) {
            case DIRECT -> storeLabel;
            case SHORT_FLUSH_DELAY ->
                writePage(storeRound + random.nextInt(MAX_FLUSH_DELAY_ROUNDS), tag, true);
            case LONG_FLUSH_DELAY ->
                writePage(storeRound + random.nextInt(MAX_LONG_DELAY_ROUNDS), tag, true);
            case INDEPENDENT_FLUSH -> writePage(fetchRound - drawAge(), tag, true);
          };
      Round labelRound = index == 0 ? reading : rounds.get(fetchRound + readLagRounds);
      labelRound.readLabels.add(label);
      labelRound.events.add(writer -> writer.onPageRead(0, label, List.of(tag), false));
    }
    for (int index = 1; index < LABELS_PER_REQUEST; index++) {
      rounds.get(storeRound).storeLabels.add(random.nextLong());
      long coverLabel = writePage(fetchRound - drawAge(), new RecordTag(0, 0), true);
      reading.events.add(writer -> writer.onPageRead(0, coverLabel, List.of(), false));
      reading.readLabels.add(coverLabel);
    }
  }

  private int drawAge() {
    return random.nextInt(MAX_FLUSH_DELAY_ROUNDS, PERIOD_ROUNDS);
  }

  /** Returns the page's label, which is also its slot. */
  private long writePage(int roundIndex, RecordTag tag, boolean isFlush) {
    Round round = rounds.get(roundIndex);
    long label = random.nextLong();
    (isFlush ? round.flushLabels : round.storeLabels).add(label);
    List<Label> labels = Collections.nCopies(4, new Label(label, 0));
    var entry = new EntryTruth(tag, 1, 0, 1, isFlush);
    round.events.add(
        writer ->
            writer.onPageWritten(0, new PagePlacement(label, 0, labels, !isFlush), List.of(entry)));
    return label;
  }

  private static Request createPut(List<Label> labels, Request.Put.Stream stream) {
    return new Request.Put(0, new Label(0, 0), labels, new byte[labels.size()], stream);
  }

  private void sendRequest(
      GroundTruthWriter writer,
      List<Batch> batches,
      List<Long> labels,
      Function<List<Label>, Request> factory) {
    if (!labels.isEmpty()) {
      long[] sorted = labels.stream().mapToLong(Long::longValue).sorted().toArray();
      Request request = factory.apply(toLabels(sorted));
      writer.observeRequests((_, _, _, _) -> {}).send(createNode(0), request, 0, _ -> {});
      batches.add(
          new Batch(
              0,
              timeMicros + 1,
              "",
              request instanceof Request.Put ? "put" : "get",
              "",
              "",
              0,
              "",
              512,
              sorted,
              sorted,
              new long[0]));
    }
  }

  static StorageMember createNode(int id) {
    return new StorageMember(
        id, "p0-n" + id, 0, "operator", StorageKind.NATIVE, "m" + id, "localhost", 1, false);
  }

  static List<Label> toLabels(long... prefixes) {
    return Arrays.stream(prefixes).mapToObj(prefix -> new Label(prefix, 0)).toList();
  }
}
