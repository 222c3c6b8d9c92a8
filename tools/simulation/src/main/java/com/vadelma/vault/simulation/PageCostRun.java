package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.bench.KeyChooser;
import com.vadelma.vault.bench.MixedTraffic;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.store.oblivious.ObliviousSettings;
import com.vadelma.vault.simulation.PageCostMeter.Quantity;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs one production shard in virtual time under its part of a benchmark workload. */
final class PageCostRun {
  /** Gives all ids one length, that of the load generator's. */
  private static final int FIRST_RECORD_NUMBER = 1_000_000_000;

  private final PageCostCommand options;
  private final int shard;
  private final VirtualShard host;
  private final SplittableRandom random;
  private final RecordTag[] tags;
  private final KeyChooser keys;
  private final PageCostMeter meter;
  private final ShardReplica replica;
  private final Queue<Integer> deletedIndexes = new ArrayDeque<>();
  private final Map<Label, Long> bytesByExtent = new HashMap<>();
  private long putBytes;
  private long readLabelCount;
  private int fetchedIndex;
  private long fetchedVersion = Precondition.ABSENT;

  PageCostRun(PageCostCommand options, int shard) {
    this.options = options;
    this.shard = shard;
    random = new SplittableRandom(options.seed * options.shardCount + shard).split();
    host = new VirtualShard(options.seed, random.split(), options.trafficSeconds > 0 ? 6 : 3);
    if (options.obliviousSettings != null) {
      host.useObliviousStore(ObliviousSettings.parseSettings(options.obliviousSettings));
    }
    RecordLocator locator = host.createLocator();
    tags = new RecordTag[options.recordCount];
    Arrays.setAll(tags, index -> locator.computeTag(formatId(index)));
    keys =
        new KeyChooser(
            options.recordCount, !options.uniform, options.hotShare, options.seed, random);
    ShardSettings settings = options.createSettings();
    meter = new PageCostMeter(this::getRecords, settings.pageBytes(), formatId(0).length);
    replica =
        host.startLeader(
            settings,
            options.computeCacheBytes(),
            options.disabledMechanisms,
            meter,
            meter,
            transport ->
                (node, request, timeoutNanos, callback) -> {
                  countRequest(request);
                  transport.send(node, request, timeoutNanos, callback);
                });
  }

  private void countRequest(Request request) {
    if (request instanceof Request.Put put) {
      putBytes += put.shares().length;
      bytesByExtent.merge(put.extent(), (long) put.shares().length, Long::sum);
    } else if (request instanceof Request.Get get) {
      readLabelCount += get.labels().size();
    } else if (request instanceof Request.Delete delete) {
      delete.extents().forEach(bytesByExtent::remove);
    }
  }

  private void loadRecords() {
    for (int index = 0; index < tags.length; index++) {
      waitForArrival();
      if (isInShard(index)) {
        storeRecord(index, Precondition.NONE, true);
      }
    }
  }

  /** Returns the costs of one window. Its CPU time covers the shard, the workers and the mocks. */
  Map<String, Double> measureTraffic() {
    loadRecords();
    runTrafficWindow();
    meter.takeTotals();
    putBytes = 0;
    readLabelCount = 0;
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    runTrafficWindow();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
    Map<Enum<?>, Long> totals = meter.takeTotals();
    ToDoubleFunction<Enum<?>> total = key -> totals.getOrDefault(key, 0L);
    double operationCount = total.applyAsDouble(Quantity.OPERATIONS);
    var rows = new LinkedHashMap<String, Double>();
    rows.put("put_kb", putBytes / operationCount / 1000);
    rows.put("read_labels", readLabelCount / operationCount);
    rows.put("cpu_us", cpuNanos / operationCount / 1000);
    rows.put("misses", total.applyAsDouble(Counter.CACHE_MISSES) / operationCount);
    rows.put("failed_operations", total.applyAsDouble(Quantity.FAILED_OPERATIONS));
    rows.put("deferred_blocks", total.applyAsDouble(Counter.DEFERRED_BLOCKS));
    rows.put(
        "stored_per_live_byte",
        bytesByExtent.values().stream().mapToDouble(Long::doubleValue).sum()
            / getRecords().getLiveBytes());
    return rows;
  }

  private void runTrafficWindow() {
    long endNanos = host.getNowNanos() + SECONDS.toNanos(options.trafficSeconds);
    while (host.getNowNanos() < endNanos) {
      sendNextOperation();
    }
  }

  private void sendNextOperation() {
    waitForArrival();
    int index = keys.drawIndex(host.getNowNanos());
    if (isInShard(index)) {
      sendOperation(index);
    }
  }

  /** Loads the records, runs until the sweep has passed twice, and counts a third pass. */
  Map<Enum<?>, Long> measureSteadyState() {
    loadRecords();
    runSweepPass();
    runSweepPass();
    meter.takeTotals();
    runSweepPass();
    meter.addQuantity(Quantity.LIVE_BYTES, getRecords().getLiveBytes());
    for (Extent extent : replica.getDirectory().getPages().getExtents()) {
      meter.addQuantity(Quantity.STORED_SLOTS, extent.getWrittenSlotCount());
    }
    return meter.takeTotals();
  }

  /** Sends operations until the sweep has fenced every extent that exists now. */
  private void runSweepPass() {
    Extent newest = replica.getDirectory().getPages().getDataExtents().stream().toList().getLast();
    while (newest.getState().compareTo(Extent.State.FENCED) < 0) {
      sendNextOperation();
    }
  }

  private void waitForArrival() {
    host.runFor((long) (random.nextExponential() * SECONDS.toNanos(1) / options.rate));
  }

  private boolean isInShard(int index) {
    return RecordLocator.selectShard(tags[index], options.shardCount) == shard;
  }

  private void sendOperation(int index) {
    double draw = random.nextDouble() - MixedTraffic.FETCH_SHARE;
    if (draw < 0) {
      submitOperation(
          new Operation.Fetch(tags[index], Precondition.NONE, false),
          outcome -> {
            if (outcome instanceof Outcome.Found found) {
              fetchedIndex = index;
              fetchedVersion = found.version();
            }
          });
    } else if (draw < MixedTraffic.DELETE_SHARE) {
      submitOperation(
          new Operation.Delete(tags[index], Precondition.NONE, drawIdempotencyKey()),
          _ -> deletedIndexes.add(index));
    } else if (draw < MixedTraffic.DELETE_SHARE + MixedTraffic.CONDITIONAL_STORE_SHARE
        && fetchedVersion != Precondition.ABSENT) {
      storeRecord(fetchedIndex, new Precondition(new long[] {fetchedVersion}, null), false);
      fetchedVersion = Precondition.ABSENT;
    } else if (deletedIndexes.isEmpty()) {
      storeRecord(index, Precondition.NONE, false);
    } else {
      storeRecord(deletedIndexes.remove(), Precondition.NONE, true);
    }
  }

  private void storeRecord(int index, Precondition precondition, boolean isCreate) {
    byte[] body = new byte[options.drawRecordSize(random)];
    meter.onStoreSubmitted(body.length);
    submitOperation(
        new Operation.Store(tags[index], precondition, drawIdempotencyKey(), formatId(index), body),
        outcome -> {
          if (isCreate && !(outcome instanceof Outcome.Stored)) {
            deletedIndexes.add(index);
          }
        });
  }

  private @Nullable IdempotencyKey drawIdempotencyKey() {
    return options.usesIdempotencyKeys
        ? new IdempotencyKey(random.nextLong(), random.nextInt(), random.nextLong())
        : null;
  }

  private void submitOperation(Operation operation, Consumer<Outcome> callback) {
    replica.submit(
        operation,
        outcome -> {
          boolean failed = outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown;
          meter.addQuantity(failed ? Quantity.FAILED_OPERATIONS : Quantity.OPERATIONS, 1);
          if (outcome instanceof Outcome.PreconditionFailed) {
            meter.addQuantity(Quantity.FAILED_PRECONDITIONS, 1);
          }
          callback.accept(outcome);
        });
  }

  private RecordTable getRecords() {
    return replica.getDirectory().getRecords();
  }

  private static byte[] formatId(int index) {
    return ("page-cost/" + (FIRST_RECORD_NUMBER + index)).getBytes(UTF_8);
  }
}
