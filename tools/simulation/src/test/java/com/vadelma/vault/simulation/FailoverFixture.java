package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.vadelma.vault.bench.KeyChooser;
import com.vadelma.vault.bench.MixedTraffic;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import com.vadelma.vault.shard.records.PoolCopy;
import com.vadelma.vault.shard.records.PoolRefill;
import com.vadelma.vault.shard.records.PoolReplicator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One shard behind a {@link LimitedLink} in virtual time, with open-loop fetches and stores. */
final class FailoverFixture {
  private static final long COMMIT_LATENCY_NANOS = 5_000_000;
  private static final int LOAD_RATE = 10_000;

  /** The default of a new cluster, which gives 4+2 stripes. */
  static final int DEFAULT_NODE_COUNT = 6;

  private final SplittableRandom random = new SplittableRandom(1);
  private final VirtualShard host;
  private final EventQueue events;
  final LimitedLink link;

  private final RecordLocator locator;
  private final PageCostCommand options;
  private final KeyChooser keys;
  private ShardReplica replica;
  private ShardReplica successor;
  private SimulatedSuccessorStream stream;
  final CountingMetrics metrics = new CountingMetrics();

  /** The answers so far to a group of operations. */
  static final class Results {
    private final LongArrayList latenciesNanos = new LongArrayList();
    private Runnable onAnswer = () -> {};
    int successCount;
    int failureCount;

    long getLatencyMillis(double quantile) {
      latenciesNanos.sort(null);
      return latenciesNanos.getLong((int) (quantile * (latenciesNanos.size() - 1))) / 1_000_000;
    }
  }

  static PageCostCommand describeUniformRecords(
      int recordCount, int pageBytes, Integer... recordSizes) {
    var options = new PageCostCommand();
    options.recordCount = recordCount;
    options.uniform = true;
    options.recordSizes.addAll(List.of(recordSizes));
    options.settingValues.put("page_bytes", BigDecimal.valueOf(pageBytes));
    return options;
  }

  /** Loads the records that {@code options} describe. */
  FailoverFixture(PageCostCommand options, int nodesPerProvider) {
    this(options, nodesPerProvider, PoolRefill.CHUNK_PAGES);
  }

  FailoverFixture(PageCostCommand options, int nodesPerProvider, int refillChunkPages) {
    host = new VirtualShard(1, random.split(), nodesPerProvider);
    host.mechanisms = new ScaledChunks(refillChunkPages);
    events = host.events;
    link = new LimitedLink(events);
    locator = host.createLocator();
    this.options = options;
    options.shardCount = 1;

    keys = new KeyChooser(options.recordCount, !options.uniform, 0, 1, random);
    startLeading(createReplica(ShardObserver.NONE));
    events.runFor(SECONDS.toNanos(1));
    for (int index = 0; index < options.recordCount; index++) {
      events.runFor(SECONDS.toNanos(1) / LOAD_RATE);
      sendOperation(index, false, new Results());
    }
  }

  /** Replaces the leader by one with the same applied state and an empty cache. */
  void replaceLeader(ShardObserver observer) throws IOException {
    successor = copyReplica(observer);
    promoteSuccessor();
  }

  /** Adds a follower, to which the leader streams its shuffle pool from now on. */
  PoolReplicator addSuccessor(ShardObserver observer) throws IOException {
    closeStream();
    successor = copyReplica(observer);
    stream =
        new SimulatedSuccessorStream(
            new SimulatedProcess(events, 0),
            replica.getWarmState(),
            successor::getWarmState,
            message -> events.schedule(link.oneWayNanos, message),
            new SplittableRandom(1));
    stream.start();
    return successor.getWarmState();
  }

  /** Cuts the successor off from the log and the stream. */
  void removeSuccessor() {
    closeStream();
    successor = null;
  }

  CompletableFuture<?> prepareTransfer() {
    return replica.prepareTransfer();
  }

  PoolReplicator getLeaderState() {
    return replica.getWarmState();
  }

  RecordTag computeTag(int index) {
    return locator.computeTag(formatId(index));
  }

  void sendDelete(int index) {
    submitOperation(
        new Operation.Delete(computeTag(index), Precondition.NONE, null), new Results());
  }

  /** Cuts the stream, while the successor goes on applying the log. */
  void closeStream() {
    if (stream != null) {
      stream.close();
    }
  }

  /** Ends the leader as a crash does, without a last update. */
  void promoteSuccessor() {
    replica.stopLeading();
    startLeading(successor);
    removeSuccessor();
  }

  private ShardReplica copyReplica(ShardObserver observer) throws IOException {
    var checkpoint = new ByteArrayOutputStream();
    replica.captureCheckpoint().writeTo(checkpoint);
    ShardReplica copy = createReplica(observer);
    copy.readCheckpoint(new ByteArrayInputStream(checkpoint.toByteArray())).run();
    return copy;
  }

  private void startLeading(ShardReplica leader) {
    replica = leader;
    leader.startLeading(
        (term, logEntry, _) ->
            events.schedule(
                COMMIT_LATENCY_NANOS,
                () -> {
                  leader.applyLogEntry(term, logEntry);
                  if (leader == replica && successor != null) {
                    successor.applyLogEntry(term, logEntry);
                  }
                }),
        1);
  }

  int getWindowPages() {
    return replica.getDirectory().getPages().getRecentlyRetiredCount();
  }

  ExtentRange getExtentRange() {
    return ExtentRange.of(replica.getDirectory().getPages());
  }

  long getLogSlots() {
    return replica.getDirectory().getPages().getLogExtents().getWrittenSlotCount();
  }

  int computeMaxPoolDelay() {
    return options
        .createSettings()
        .computeMaxPoolDelay(replica.getDirectory().getRecords().estimateLivePages());
  }

  long[] getRecentlyRetiredPages() {
    PageTable pages = replica.getDirectory().getPages();
    return Arrays.stream(pages.getRecentlyRetiredPages()).filter(pages::isStoredPage).toArray();
  }

  boolean isInUnreadPage(int index) {
    Directory directory = replica.getDirectory();
    RecordTag tag = computeTag(index);
    return directory.getPages().isUnreadPage(directory.getRecords().findRecord(tag).address());
  }

  Results sendOperations(int rate, int seconds) {
    return sendOperations(rate, seconds, MixedTraffic.FETCH_SHARE);
  }

  Results sendOperations(int rate, int seconds, double fetchShare) {
    var results = new Results();
    sendOperations(
        rate, seconds, fetchShare, (index, isFetch) -> sendOperation(index, isFetch, results));
    return results;
  }

  /** Gives {@code sender} each operation's record index, and whether it is a fetch. */
  void sendOperations(
      int rate, int seconds, double fetchShare, BiConsumer<Integer, Boolean> sender) {
    for (int count = 0; count < rate * seconds; count++) {
      events.runFor((long) (random.nextExponential() * SECONDS.toNanos(1) / rate));
      sender.accept(keys.drawIndex(events.getNowNanos()), random.nextDouble() < fetchShare);
    }
  }

  /**
   * Returns a test of whether a record is still in the page from which the leader's pool holds it
   * after {@code millis}.
   */
  IntPredicate scheduleSnapshotOfPool(long millis) {
    var slotsByTag = new HashMap<RecordTag, Long>();
    events.schedule(
        MILLISECONDS.toNanos(millis),
        () ->
            getLeaderState()
                .getCopy()
                .streamEntries()
                .forEach(entry -> slotsByTag.put(entry.tag(), entry.sourceSlot())));
    return index -> {
      RecordTag tag = computeTag(index);
      long address = replica.getDirectory().getRecords().findRecord(tag).address();
      return Long.valueOf(address).equals(slotsByTag.get(tag));
    };
  }

  /** Returns the indexes of the records that are in neither an unread page nor the pool's copy. */
  Set<Integer> findUncopiedRecords() {
    Set<RecordTag> copiedTags =
        getLeaderState().getCopy().streamEntries().map(PoolCopy.Entry::tag).collect(toSet());
    return IntStream.range(0, options.recordCount)
        .filter(index -> !isInUnreadPage(index) && !copiedTags.contains(computeTag(index)))
        .boxed()
        .collect(toSet());
  }

  /** Starts clients that each send the next operation a round trip after an answer. */
  Results startClosedLoop(int clientCount, boolean isFetch) {
    var results = new Results();
    Runnable sendNext = () -> sendOperation(keys.drawIndex(events.getNowNanos()), isFetch, results);
    results.onAnswer = () -> events.schedule(2 * link.oneWayNanos, sendNext);
    for (int count = 0; count < clientCount; count++) {
      sendNext.run();
    }
    return results;
  }

  void runFor(long millis) {
    events.runFor(MILLISECONDS.toNanos(millis));
  }

  void runUntil(int timeoutSeconds, BooleanSupplier condition) {
    events.runUntil(SECONDS.toNanos(timeoutSeconds), condition);
  }

  void sendOperation(int index, boolean isFetch, Results results) {
    if (isFetch) {
      sendFetch(index, results);
    } else {
      sendStore(index, options.drawRecordSize(random), results);
    }
  }

  void sendFetch(int index, Results results) {
    submitOperation(new Operation.Fetch(computeTag(index), Precondition.NONE, false), results);
  }

  void sendStore(int index, int bodyBytes, Results results) {
    byte[] id = formatId(index);
    submitOperation(
        new Operation.Store(
            locator.computeTag(id), Precondition.NONE, null, id, createBody(id, bodyBytes)),
        results);
  }

  private static byte[] createBody(byte[] id, int length) {
    byte[] body = new byte[length];
    new SplittableRandom(Arrays.hashCode(id) + (long) length).nextBytes(body);
    return body;
  }

  private static byte[] formatId(int index) {
    return ("record/" + index).getBytes(UTF_8);
  }

  private void submitOperation(Operation operation, Results results) {
    long startNanos = events.getNowNanos();
    replica.submit(
        operation,
        outcome -> {
          results.latenciesNanos.add(events.getNowNanos() - startNanos);
          if (outcome instanceof Outcome.Found found
              && !Arrays.equals(found.body(), createBody(found.id(), found.body().length))) {
            throw new AssertionError("a fetch returned a body that was never stored");
          }
          if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
            results.failureCount++;
          } else {
            results.successCount++;
          }
          results.onAnswer.run();
        });
  }

  private ShardReplica createReplica(ShardObserver observer) {
    return host.createReplica(
        options.createSettings(),
        options.computeCacheBytes(),
        options.disabledMechanisms,
        metrics,
        observer,
        link);
  }
}
