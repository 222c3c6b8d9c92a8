package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.bench.Bodies;
import com.vadelma.vault.bench.KeyChooser;
import com.vadelma.vault.bench.MixedTraffic;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.simulation.CostMeter.Quantity;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Runs one production shard with 4+2 stripes in virtual time, under a benchmark's workload. */
final class EngineCostRun {
  private static final int NODES_PER_PROVIDER = 6;
  private static final long COMMIT_NANOS = MILLISECONDS.toNanos(2);
  private static final long HEARTBEAT_NANOS = MICROSECONDS.toNanos(300);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Arrivals pause at this many, so that a rate above the shard's limit causes no refusals. */
  private static final int MAX_PENDING_OPERATIONS = 1024;

  /** The rounds' sizes follow the mean of 30 s, and those of the load must be forgotten. */
  private static final long MIN_WARM_UP_NANOS = SECONDS.toNanos(35);

  /** The measured steps, per block of the shard. That is over two cycles of level 2. */
  private static final double MEASURED_STEPS_PER_BLOCK = 0.75;

  private static final int SPACE_SAMPLE_INTERVAL = 1000;

  /** Gives all ids one length, that of the load generator's. */
  private static final int FIRST_RECORD_NUMBER = 1_000_000_000;

  private final EngineCostCommand options;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MemoryProviders providers = new MemoryProviders(scheduler);
  private final Membership membership = MemoryProviders.createMembership(NODES_PER_PROVIDER);
  private final CostMeter meter = new CostMeter();
  private final ArrayDeque<Integer> absentIndexes = new ArrayDeque<>();
  private final SplittableRandom random;
  private final RecordLocator locator;
  private final ShardSettings settings;
  private final ShardReplica shard;
  private int pendingCount;

  EngineCostRun(EngineCostCommand options) {
    this.options = options;
    random = new SplittableRandom(options.seed);
    var secureRandom = new ShardCluster.SeededSecureRandom(random.split());
    Keyring keyring = Keyring.generate(secureRandom);
    locator = new RecordLocator(keyring);
    settings =
        ScenarioGenerator.createSettings(
            options.padFormat,
            options.roundDelayMicros,
            ShardSettings.DEFAULT.erasureDeadlineSeconds(),
            ShardSettings.DEFAULT.nodeReplacementSeconds());
    providers.setRequestListener((_, request) -> meter.countRequest(request));
    var worker =
        new StorageEnvironment(
            0,
            () -> 1,
            scheduler,
            random.split(),
            () -> keyring,
            () -> membership,
            providers,
            StorageMetrics.NONE);
    shard =
        new ShardReplica(
            new EngineEnvironment(
                0,
                () -> 1,
                settings,
                scheduler,
                secureRandom,
                () -> keyring,
                () -> membership,
                providers,
                new LocalJobRunner(List.of(worker)),
                // As at a gateway, the cache has 5% of the bodies' bytes.
                CacheMemory.createGrowing(0, Long.MAX_VALUE),
                meter,
                StorageMetrics.NONE,
                scheduler,
                scheduler));
  }

  Map<String, Double> measureCosts() {
    shard.startLeading(new FixedLatencyLog(), 1);
    ShardDirectory directory = shard.getDirectory();
    runUntil(directory::isCreated);
    loadRecords(0, options.recordCount / 2);
    meter.resetTotals();
    loadRecords(options.recordCount / 2, options.recordCount);
    if (options.workload == EngineCostCommand.Workload.LOAD) {
      sampleSpace();
      return createReport();
    }
    boolean hasWorkingSet = options.workload == EngineCostCommand.Workload.HOSPITAL;
    var keys = new KeyChooser(options.recordCount, hasWorkingSet, 0, options.seed, random);
    // One cycle of the pads replaces every array of the load.
    int blockCount = directory.getPublicBlockCount();
    runSteps(keys, (long) (settings.dummyRatio() * blockCount), MIN_WARM_UP_NANOS);
    meter.resetTotals();
    runSteps(keys, (long) (MEASURED_STEPS_PER_BLOCK * blockCount), 0);
    return createReport();
  }

  private Map<String, Double> createReport() {
    Map<String, Double> rows = meter.computeRows();
    rows.put("public_block_count", (double) shard.getDirectory().getPublicBlockCount());
    rows.put("eviction_period", (double) shard.getDirectory().getEvictionPeriod());
    return rows;
  }

  private void loadRecords(int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex).forEach(absentIndexes::add);
    while (!absentIndexes.isEmpty() || pendingCount > 0) {
      waitForArrival();
      if (!absentIndexes.isEmpty()) {
        storeRecord(absentIndexes.remove());
      }
    }
  }

  private void runSteps(KeyChooser keys, long stepCount, long minNanos) {
    long endStep = shard.getDirectory().getStepCount() + stepCount;
    long endNanos = scheduler.nanoTime() + minNanos;
    for (int count = 0;
        shard.getDirectory().getStepCount() < endStep || scheduler.nanoTime() < endNanos;
        count++) {
      waitForArrival();
      sendOperation(keys.drawIndex(scheduler.nanoTime()));
      if (count % SPACE_SAMPLE_INTERVAL == 0) {
        sampleSpace();
      }
    }
  }

  private void waitForArrival() {
    long startNanos = scheduler.nanoTime();
    scheduler.advanceTime(
        Duration.ofNanos((long) (random.nextExponential() * SECONDS.toNanos(1) / options.rate)));
    runUntil(() -> pendingCount < MAX_PENDING_OPERATIONS);
    meter.addQuantity(Quantity.NANOS, scheduler.nanoTime() - startNanos);
  }

  private void runUntil(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, TIMEOUT)) {
      throw new IllegalStateException("the shard made no progress within " + TIMEOUT);
    }
  }

  private void sampleSpace() {
    for (StorageMember node : membership.nodes()) {
      meter.addQuantity(Quantity.SAMPLED_STORED_BYTES, providers.getNode(node.id()).getUsedBytes());
    }
    meter.addQuantity(Quantity.SAMPLED_LIVE_BYTES, shard.getDirectory().getLiveBytes());
  }

  private void sendOperation(int index) {
    RecordTag tag = locator.computeTag(formatId(index));
    double draw = random.nextDouble() - MixedTraffic.FETCH_SHARE;
    if (draw < 0) {
      submitOperation(new Operation.Fetch(tag, Precondition.NONE, false), () -> {});
    } else if (draw < MixedTraffic.DELETE_SHARE) {
      absentIndexes.add(index);
      submitOperation(new Operation.Delete(tag, Precondition.NONE, null), () -> {});
    } else {
      storeRecord(absentIndexes.isEmpty() ? index : absentIndexes.remove());
    }
  }

  private void storeRecord(int index) {
    byte[] id = formatId(index);
    byte[] body = new byte[Bodies.drawDefaultLength(random)];
    submitOperation(
        new Operation.Store(locator.computeTag(id), Precondition.NONE, null, id, body),
        () -> absentIndexes.add(index));
  }

  private void submitOperation(Operation operation, Runnable onFailure) {
    pendingCount++;
    shard.submit(
        operation,
        outcome -> {
          pendingCount--;
          boolean isFailure =
              outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown;
          meter.addQuantity(isFailure ? Quantity.FAILED_OPERATIONS : Quantity.OPERATIONS, 1);
          if (isFailure) {
            onFailure.run();
          }
        },
        scheduler.nanoTime());
  }

  private static byte[] formatId(int index) {
    return ("benchmark/" + (FIRST_RECORD_NUMBER + index)).getBytes(UTF_8);
  }

  private final class FixedLatencyLog implements ReplicatedLog {
    @Override
    public void propose(long term, byte[] entry, Runnable onFailure) {
      LogEntryCodec.decodeLogEntry(entry).commands().forEach(meter::countCommand);
      scheduler.schedule(COMMIT_NANOS, () -> shard.applyLogEntry(term, entry));
    }

    @Override
    public void confirmLeadership(long term, Runnable onConfirmed) {
      scheduler.schedule(HEARTBEAT_NANOS, onConfirmed);
    }
  }
}
