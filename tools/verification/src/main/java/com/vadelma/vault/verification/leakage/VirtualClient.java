package com.vadelma.vault.verification.leakage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.simulation.VirtualShard;
import com.vadelma.vault.verification.leakage.WorkloadGenerator.RecordRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;

/** Submits a workload to a {@link VirtualShard}, with an exact number of operations per round. */
final class VirtualClient {
  private static final int LOAD_RECORDS_PER_ROUND = 50;
  private static final int SETTLING_ROUNDS = 50;

  private final Experiment experiment;
  private final WorkloadGenerator generator;
  private final VirtualShard shard;
  private final ShardReplica leader;
  private final RecordLocator locator;
  private final Listener listener;
  private final long roundNanos;
  private boolean isLoaded;

  /** Receives the ground truth of requests. */
  interface Listener {
    default void onFetchSubmitted(int record, RecordTag tag) {}

    default void onStoreApplied(int record, boolean isInitial) {}
  }

  VirtualClient(
      Experiment experiment,
      ShardSettings settings,
      WorkloadGenerator generator,
      VirtualShard shard,
      ShardReplica leader,
      Listener listener) {
    this.experiment = experiment;
    this.generator = generator;
    this.shard = shard;
    this.leader = leader;
    this.listener = listener;
    locator = shard.createLocator();
    roundNanos = MICROSECONDS.toNanos(settings.roundDelayMicros());
  }

  void loadRecords() {
    List<RecordRequest> stores = generator.listInitialStores();
    sendRequests(stores.size(), LOAD_RECORDS_PER_ROUND, step -> List.of(stores.get(step)));
    isLoaded = true;
  }

  /** Runs {@code count} operations and returns their latencies in microseconds. */
  Histogram runOperations(int count) {
    return sendRequests(count, experiment.virtualLoad(), _ -> drawRequests());
  }

  RecordTag computeTag(RecordRequest request) {
    return locator.computeTag(request.id().getBytes(UTF_8));
  }

  /** Advances the time evenly over {@code count} steps, each of which submits its requests. */
  private Histogram sendRequests(
      int count, int countPerRound, IntFunction<List<RecordRequest>> requestsByStep) {
    var latencies = new Histogram(2);
    for (int step = 0; step < count; step++) {
      requestsByStep.apply(step).forEach(request -> submitRequest(request, latencies));
      shard.runFor(roundNanos / countPerRound);
    }
    shard.runFor(SETTLING_ROUNDS * roundNanos);
    return latencies;
  }

  private List<RecordRequest> drawRequests() {
    var requests = new ArrayList<>(generator.drawChartRequests(experiment.getPeriodFraction()));
    requests.add(generator.drawRequest());
    return requests;
  }

  private void submitRequest(RecordRequest request, Histogram latencies) {
    long startNanos = shard.getNowNanos();
    RecordTag tag = computeTag(request);
    if (!request.isStore()) {
      listener.onFetchSubmitted(request.record(), tag);
    }
    leader.submit(
        request.isStore()
            ? new Operation.Store(
                tag,
                Precondition.NONE,
                null,
                request.id().getBytes(UTF_8),
                new byte[request.size()])
            : new Operation.Fetch(tag, Precondition.NONE, false),
        outcome -> {
          if (outcome instanceof Outcome.Stored) {
            listener.onStoreApplied(request.record(), !isLoaded);
          } else if (!(outcome instanceof Outcome.Found) && !isCausedByLie(outcome)) {
            throw new IllegalStateException("an operation failed: " + outcome);
          }
          latencies.recordValue(NANOSECONDS.toMicros(shard.getNowNanos() - startNanos));
        });
  }

  private boolean isCausedByLie(Outcome outcome) {
    return experiment.workload() == Workload.LYING
        && outcome.equals(new Outcome.Refused(Outcome.RefusalCause.DISK_FULL));
  }
}
