package com.vadelma.vault.verification.leakage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.simulation.VirtualShard;
import com.vadelma.vault.verification.instrumentation.GroundTruthWriter;
import com.vadelma.vault.verification.leakage.WorkloadGenerator.RecordRequest;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Sends a workload to the production shard code in virtual time, and logs the providers' requests.
 * The operations per round are exact, whatever the load of the machine.
 */
final class VirtualRun implements Closeable {
  private static final int RESTART_COUNT = 6;
  private static final int NODES_PER_PROVIDER = 6;
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  final List<ProviderRequestLog> logs =
      Stream.generate(() -> new ProviderRequestLog(new ArrayList<>(), new IntOpenHashSet()))
          .limit(Membership.PROVIDER_COUNT)
          .toList();

  final VirtualClient client;

  private final Workload workload;
  private final VirtualShard shard;
  private final WorkloadGenerator generator;
  private final GroundTruthWriter truthWriter;
  private final ShardReplica leader;
  private int logProvider;
  private long turnStartNanos;

  VirtualRun(Experiment experiment, ShardSettings settings, long seed, Path truthDirectory)
      throws IOException {
    shard = new VirtualShard(seed, new SplittableRandom(seed).split(), NODES_PER_PROVIDER);
    workload = experiment.workload();
    generator = new WorkloadGenerator(experiment.workload(), experiment.scale(), seed);
    truthWriter = new GroundTruthWriter(truthDirectory, this::getTimeMicros);
    leader =
        shard.startLeader(
            settings,
            experiment.getCacheBytes(),
            experiment.disabledMechanisms(),
            ShardMetrics.NONE,
            truthWriter,
            transport ->
                truthWriter.observeRequests(
                    logRequests(
                        workload == Workload.LOG_CAP ? stallLogBatches(transport) : transport)));
    client =
        new VirtualClient(
            experiment, settings, generator, shard, leader, new VirtualClient.Listener() {});
  }

  long getTimeMicros() {
    return NANOSECONDS.toMicros(shard.getNowNanos());
  }

  /** Runs {@code count} operations in parts. A new leader refills the pool as each part begins. */
  Histogram runWithRestarts(int count) {
    var latencies = new Histogram(2);
    for (int restart = 0; restart < RESTART_COUNT; restart++) {
      shard.startLeading(leader);
      latencies.add(client.runOperations(count / RESTART_COUNT));
    }
    return latencies;
  }

  /** Returns the chart of each record that is in one, by the record's key in the ground truth. */
  Map<Long, Integer> indexCharts() {
    var chartsByRecord = new HashMap<Long, Integer>();
    for (int chart = 0; chart < generator.chartCount; chart++) {
      for (RecordRequest request : generator.listChartRequests(false, chart)) {
        chartsByRecord.put(client.computeTag(request).high(), chart);
      }
    }
    return chartsByRecord;
  }

  @Override
  public void close() throws IOException {
    truthWriter.close();
  }

  /**
   * Stalls the first batch of each turn of providers 1 and 3, so that the turn passes to 2 and 0.
   * Stalling every batch would only raise the leader's threshold.
   */
  private StorageTransport stallLogBatches(StorageTransport transport) {
    return (node, request, timeoutNanos, callback) -> {
      boolean isLogBatch =
          request instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG;
      if (isLogBatch && node.provider() != logProvider) {
        logProvider = node.provider();
        turnStartNanos = shard.getNowNanos();
      }
      if (isLogBatch && logProvider % 2 == 1 && shard.getNowNanos() == turnStartNanos) {
        shard.scheduleTask(
            STALL_NANOS, () -> transport.send(node, request, timeoutNanos, callback));
      } else {
        transport.send(node, request, timeoutNanos, callback);
      }
    };
  }

  private StorageTransport logRequests(StorageTransport transport) {
    return (node, request, timeoutNanos, callback) -> {
      switch (request) {
        case Request.Put put -> {
          int itemBytes = put.shares().length / put.labels().size();
          logs.get(node.provider()).itemSizes().add(itemBytes);
          logBatch(node, "put", put.extent().high(), itemBytes, put.labels());
        }
        case Request.Get get -> logBatch(node, "get", 0, 0, get.labels());
        case Request.Delete delete -> logBatch(node, "delete", 0, 0, delete.extents());
        default -> {}
      }
      transport.send(node, request, timeoutNanos, callback);
    };
  }

  private void logBatch(
      StorageMember node, String operation, long extent, int itemBytes, List<Label> labels) {
    long[] prefixes = labels.stream().mapToLong(Label::high).toArray();
    long[] suffixes = labels.stream().mapToLong(Label::low).toArray();
    logs.get(node.provider())
        .batches()
        .add(
            new Batch(
                node.id(),
                getTimeMicros(),
                "",
                operation,
                "",
                "",
                extent,
                "",
                itemBytes,
                prefixes,
                suffixes,
                new long[0]));
  }
}
