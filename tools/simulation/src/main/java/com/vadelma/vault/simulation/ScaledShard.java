package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.bench.Bodies;
import com.vadelma.vault.bench.KeyChooser;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.simulation.ShardCluster.SeededSecureRandom;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One production shard under the hospital workload in virtual time. Pages and records are scaled
 * down alike, so the counts of records, slots, pads and extents are those of the default page size.
 * The directory's backup is not scaled, so it has about 50 times as many pages as in production.
 */
final class ScaledShard {
  static final int PAGE_BYTES = 128;
  static final int NODE_REPLACEMENT_SECONDS = 5;

  private static final long KEY_SEED = 1;
  private static final int SHARD_COUNT = 16;
  private static final long LOADING_GAP_NANOS = SECONDS.toNanos(1) / 30_000;
  private static final int LOADING_BURST = 16;
  private static final long STATUS_PERIOD_NANOS = MILLISECONDS.toNanos(200);
  private static final double CACHE_PAGES_PER_RECORD = 0.05;

  final EventQueue events = new EventQueue(Long.MAX_VALUE);
  final CountingMetrics metrics = new CountingMetrics();
  final CompactProviders providers;
  final Membership membership;

  /** Runs each task of the shard thread at once, and may measure it. */
  Executor taskRunner = Runnable::run;

  /** Receives each outcome with its latency in nanoseconds, outside the shard thread's tasks. */
  ObjLongConsumer<Outcome> outcomeListener = (_, _) -> {};

  /** The time from the proposal of a log entry to its commit. */
  long commitNanos = MILLISECONDS.toNanos(2);

  private final int recordCount;
  private final SplittableRandom random;
  private final CompactProviders.Contents contents;
  private final RecordLocator locator;
  private final KeyChooser keys;
  private final ShardReplica replica;
  private @Nullable ShardStatus status;

  private ScaledShard(
      int recordCount, int nodesPerProvider, CompactProviders.Contents contents, long seed) {
    this.recordCount = recordCount;
    this.contents = contents;
    random = new SplittableRandom(seed);
    Keyring keyring = Keyring.generate(new SeededSecureRandom(new SplittableRandom(KEY_SEED)));
    locator = new RecordLocator(keyring);
    keys = new KeyChooser(recordCount, true, 0, 1, random.split());
    membership = SimulatedCluster.createMembership(nodesPerProvider);
    providers =
        new CompactProviders(
            events,
            this::getPages,
            new ItemNames(() -> keyring),
            keyring.getCurrentGeneration(),
            contents);
    Executor otherThread = task -> events.schedule(0, task);
    replica =
        new ShardReplica(
            new ShardEnvironment(
                SimulatedGateway.SHARD,
                () -> SHARD_COUNT,
                createSettings(),
                new ShardThread(),
                new SeededSecureRandom(random.split()),
                () -> keyring,
                () -> membership,
                providers,
                new SegmentedLruCache((long) (CACHE_PAGES_PER_RECORD * recordCount * PAGE_BYTES)),
                metrics,
                ShardObserver.NONE,
                Mechanisms.DEFAULT,
                otherThread,
                otherThread));
  }

  private static ShardSettings createSettings() {
    ShardSettings defaults = ShardSettings.DEFAULT;
    return new ShardSettings(
        PAGE_BYTES,
        defaults.spaceFactor(),
        defaults.roundDelayMicros(),
        defaults.erasureDeadlineSeconds(),
        NODE_REPLACEMENT_SECONDS,
        defaults.minPadPoolSize(),
        defaults.minShufflePoolSize());
  }

  /**
   * Loads {@code recordCount} records, and overwrites random ones until the sweep has reached the
   * last extent of the load and released the first.
   */
  static ScaledShard createInSteadyState(int recordCount, int nodesPerProvider) {
    var shard = new ScaledShard(recordCount, nodesPerProvider, new CompactProviders.Contents(), 2);
    shard.start();
    for (int index = 0; index < recordCount; index++) {
      shard.submitLoadingStore(index, index);
    }
    List<Extent> extents = List.copyOf(shard.getPages().getDataExtents());
    Extent first = extents.getFirst();
    Extent last = extents.getLast();
    for (int count = 0;
        first.getState() != Extent.State.RELEASED
            || last.getState().compareTo(Extent.State.FENCED) < 0;
        count++) {
      shard.submitLoadingStore(count, shard.random.nextInt(recordCount));
    }
    return shard;
  }

  /** Starts a new leader on the directory and the providers that {@link #writeImage} saved. */
  static ScaledShard readImage(ObjectInputStream input) throws IOException, ClassNotFoundException {
    // Uses another seed than the image's writer, whose epoch must not be drawn again.
    var shard =
        new ScaledShard(
            input.readInt(), input.readInt(), (CompactProviders.Contents) input.readObject(), 3);
    shard.replica.readCheckpoint(input).run();
    shard.start();
    return shard;
  }

  void writeImage(ObjectOutputStream output) throws IOException {
    output.writeInt(recordCount);
    output.writeInt(membership.nodes().size() / Membership.PROVIDER_COUNT);
    output.writeObject(contents);
    replica.captureCheckpoint().writeTo(output);
  }

  private void start() {
    replaceLeader();
    pollStatus();
    events.runFor(SECONDS.toNanos(1));
  }

  /** Replaces the leader with one that has nothing in memory but the directory. */
  void replaceLeader() {
    replica.getExecutor().execute(replica::stopLeading);
    replica.getExecutor().execute(() -> replica.startLeading(this::commitLogEntry, 1));
  }

  private void commitLogEntry(long term, byte[] logEntry, Runnable onFailure) {
    events.schedule(
        commitNanos, () -> taskRunner.execute(() -> replica.applyLogEntry(term, logEntry)));
  }

  /** Freezes the directory on the shard thread, as a checkpoint does. */
  void captureCheckpoint() {
    replica.getExecutor().execute(replica::captureCheckpoint);
  }

  /** Polls as often as a gateway does. */
  private void pollStatus() {
    replica.getStatus().thenAccept(newStatus -> status = newStatus);
    events.schedule(STATUS_PERIOD_NANOS, this::pollStatus);
  }

  /** Returns the leader's status at the latest poll. */
  ShardStatus.LeaderStatus getLeaderStatus() {
    return Objects.requireNonNull(Objects.requireNonNull(status).leader());
  }

  PageTable getPages() {
    return replica.getDirectory().getPages();
  }

  long getRecordCount() {
    return replica.getDirectory().getRecordCount();
  }

  /** Submits Poisson arrivals at {@code rate} per second, of which 76% are fetches. */
  void runHospitalLoad(int rate, int seconds) {
    long endNanos = events.getNowNanos() + SECONDS.toNanos(seconds);
    while (events.getNowNanos() < endNanos) {
      events.runFor((long) (random.nextExponential() * SECONDS.toNanos(1) / rate));
      submitOperation(keys.drawIndex(events.getNowNanos()), random.nextDouble() < 0.76);
    }
  }

  private static byte[] encodeId(int recordIndex) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(recordIndex).array();
  }

  private void submitLoadingStore(int storeCount, int recordIndex) {
    if (storeCount % LOADING_BURST == 0) {
      events.runFor(LOADING_BURST * LOADING_GAP_NANOS);
    }
    submitOperation(recordIndex, false);
  }

  private void submitOperation(int recordIndex, boolean isFetch) {
    byte[] id = encodeId(recordIndex);
    RecordTag tag = locator.computeTag(id);
    long startNanos = events.getNowNanos();
    replica.submit(
        isFetch
            ? new Operation.Fetch(tag, Precondition.NONE, false)
            : new Operation.Store(tag, Precondition.NONE, null, id, new byte[drawScaledLength()]),
        outcome ->
            events.schedule(
                0, () -> outcomeListener.accept(outcome, events.getNowNanos() - startNanos)));
  }

  /** Returns a length that takes as many scaled pages as a benchmark record takes default ones. */
  private int drawScaledLength() {
    int defaultPageBytes = ShardSettings.DEFAULT.pageBytes();
    int defaultFragmentBytes = PageCodec.getFragmentCapacity(defaultPageBytes, Integer.BYTES);
    int fragmentBytes = PageCodec.getFragmentCapacity(PAGE_BYTES, Integer.BYTES);
    int headerBytes = PageCodec.getCapacity(PAGE_BYTES) - fragmentBytes;
    int length = Bodies.drawDefaultLength(random);
    int lastEntryBytes =
        (length % defaultFragmentBytes + headerBytes)
            * PageCodec.getCapacity(PAGE_BYTES)
            / PageCodec.getCapacity(defaultPageBytes);
    return length / defaultFragmentBytes * fragmentBytes
        + Math.max(1, lastEntryBytes - headerBytes);
  }

  private final class ShardThread implements Scheduler {
    @Override
    public long nanoTime() {
      return events.getNowNanos();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      events.schedule(delayNanos, () -> taskRunner.execute(task));
    }
  }
}
