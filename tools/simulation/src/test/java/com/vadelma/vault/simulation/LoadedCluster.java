package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.bench.MixedTraffic;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * One simulated shard under the hospital mix in an open loop and without retries. Pages and records
 * have about a quarter of their default size.
 */
final class LoadedCluster {
  private static final int DEFAULT_ROUND_TRIP_MILLIS = 4;
  private static final int OPERATIONS_PER_SECOND = 3300;
  static final int RECORD_COUNT = 3000;
  private static final int HOT_RECORD_COUNT = 60;
  private static final double HOT_FRACTION = 0.8;
  private static final double MEDIAN_RECORD_BYTES = 310;
  private static final double RECORD_SIZE_SIGMA = 0.8;

  final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final RecordLocator locator;
  private final List<Answer> answers = new ArrayList<>();
  private int pendingCount;

  record Answer(Operation operation, Outcome outcome, long startNanos, long latencyNanos) {
    boolean isFailure() {
      return outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown;
    }
  }

  /** Starts the cluster and stores the records. */
  LoadedCluster(long seed, int nodesPerProvider) {
    this(seed, nodesPerProvider, DEFAULT_ROUND_TRIP_MILLIS);
  }

  LoadedCluster(long seed, int nodesPerProvider, int roundTripMillis) {
    this(seed, nodesPerProvider, roundTripMillis, _ -> {});
  }

  /** Calls {@code configurer} before the nodes start. */
  LoadedCluster(long seed, int nodesPerProvider, Consumer<SimulatedCluster> configurer) {
    this(seed, nodesPerProvider, DEFAULT_ROUND_TRIP_MILLIS, configurer);
  }

  private LoadedCluster(
      long seed, int nodesPerProvider, int roundTripMillis, Consumer<SimulatedCluster> configurer) {
    var scenario =
        new Scenario(
            Scenario.Kind.SURVIVABLE_FAULTS,
            new ShardSettings(1024, 2, 6000, 86_400, 60, 1024, 100),
            3,
            nodesPerProvider,
            RECORD_COUNT,
            0,
            RECORD_COUNT / 10,
            MILLISECONDS.toNanos(roundTripMillis) / 2,
            0);
    cluster = new SimulatedCluster(seed, _ -> scenario);
    random = cluster.random.split();
    locator = new RecordLocator(cluster.getKeyring());
    configurer.accept(cluster);
    cluster.startNodes();
    cluster.events.runFor(MILLISECONDS.toNanos(500));
    for (int index = 0; index < RECORD_COUNT; index++) {
      waitForArrival();
      submitOperation(createStore(index));
    }
    takeAnswers();
  }

  void runLoad(long millis) {
    runLoad(millis, MixedTraffic.DELETE_SHARE);
  }

  /** Deletes take {@code deleteShare} of all operations, at the expense of stores. */
  void runLoad(long millis, double deleteShare) {
    long endNanos = cluster.events.getNowNanos() + MILLISECONDS.toNanos(millis);
    while (cluster.events.getNowNanos() < endNanos) {
      waitForArrival();
      submitOperation(drawOperation(deleteShare));
    }
  }

  /** Waits for the pending operations, and returns the answers since the previous call. */
  List<Answer> takeAnswers() {
    Invariant.MAKES_PROGRESS.check(
        cluster.events.runUntil(SECONDS.toNanos(10), () -> pendingCount == 0),
        () -> pendingCount + " operations have no answer");
    List<Answer> taken = List.copyOf(answers);
    answers.clear();
    return taken;
  }

  /** Makes {@code node} silent for {@code millis}, as SIGSTOP does. */
  void pauseNode(SimulatedNode node, long millis) {
    node.getProcess().pause();
    cluster.events.schedule(MILLISECONDS.toNanos(millis), node.getProcess()::resume);
  }

  private void waitForArrival() {
    cluster.events.runFor(
        (long) (random.nextExponential() * SECONDS.toNanos(1) / OPERATIONS_PER_SECOND));
  }

  private Operation drawOperation(double deleteShare) {
    int index =
        random.nextInt(random.nextDouble() < HOT_FRACTION ? HOT_RECORD_COUNT : RECORD_COUNT);
    double draw = random.nextDouble() - MixedTraffic.FETCH_SHARE;
    if (draw >= deleteShare) {
      return createStore(index);
    }
    return draw < 0 ? createFetch(index) : createDelete(index);
  }

  Operation createFetch(int index) {
    return new Operation.Fetch(locator.computeTag(formatId(index)), Precondition.NONE, false);
  }

  Operation createDelete(int index) {
    return new Operation.Delete(
        locator.computeTag(formatId(index)), Precondition.NONE, drawIdempotencyKey());
  }

  private Operation createStore(int index) {
    return createStore(
        index, (int) (MEDIAN_RECORD_BYTES * Math.exp(RECORD_SIZE_SIGMA * random.nextGaussian())));
  }

  Operation createStore(int index, int size) {
    byte[] id = formatId(index);
    return new Operation.Store(
        locator.computeTag(id), Precondition.NONE, drawIdempotencyKey(), id, new byte[size]);
  }

  /** {@link RecoveryChecker} checks only the writes that have a key. */
  private IdempotencyKey drawIdempotencyKey() {
    return new IdempotencyKey(random.nextLong(), random.nextInt(), random.nextLong());
  }

  void submitOperation(Operation operation) {
    long startNanos = cluster.events.getNowNanos();
    pendingCount++;
    cluster
        .drawLeader()
        .submitOperation(
            operation,
            outcome -> {
              pendingCount--;
              answers.add(
                  new Answer(
                      operation, outcome, startNanos, cluster.events.getNowNanos() - startNanos));
            });
  }

  private static byte[] formatId(int index) {
    return ("r" + index).getBytes(UTF_8);
  }
}
