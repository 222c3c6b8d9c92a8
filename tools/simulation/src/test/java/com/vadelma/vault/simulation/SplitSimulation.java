package com.vadelma.vault.simulation;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Rule;
import com.vadelma.vault.history.Violation;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * One deterministic run of a {@link SplitCluster}'s three handovers under load. Depending on the
 * scenario, a fault follows each committed step, or some shards are recovered from their backups at
 * one step.
 */
final class SplitSimulation {
  private static final long SERVICE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long SPLIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);
  private static final long MAX_FAULT_GAP_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_FAULT_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_FAULT_COUNT = 24;

  /** Three handovers, each with a freeze, an activation, a drop and a finish. */
  private static final int STEP_COUNT = 12;

  private final SplitCluster cluster;
  private final SeedCluster root;
  private final HistoryRecorder recorder;
  private SimulatedClients busyClients;
  private long recoveryNanos;

  private SplitSimulation(
      long seed, Scenario.Kind kind, UnaryOperator<SplitEnvironment.Transport> decorator) {
    root = new SeedCluster(seed, random -> drawScenario(kind, random), EngineDecorator.NONE);
    cluster = new SplitCluster(root, decorator);
    recorder = new HistoryRecorder(seed, root.events::getNowNanos);
    busyClients = createClients("busy-r");
  }

  /** Has seeded pads and few nodes, since those matter to no split and cost most of the time. */
  static Scenario drawScenario(Scenario.Kind kind, RandomGenerator random) {
    return new Scenario(
        kind,
        ScenarioGenerator.createSettings(
            PadFormat.SEED, random.nextInt(15_000, 40_000), 86_400, 60),
        3,
        random.nextInt(3, 5),
        random.nextInt(8, 120),
        random.nextInt(1, 13),
        0,
        TimeUnit.MICROSECONDS.toNanos(random.nextInt(300, 10_000)),
        TimeUnit.MILLISECONDS.toNanos(random.nextInt(5, 80)));
  }

  /** {@code decorator} wraps the transport between shards, so that a test can break it. */
  static List<Violation> runSeed(
      long seed, Scenario.Kind kind, UnaryOperator<SplitEnvironment.Transport> decorator) {
    var simulation = new SplitSimulation(seed, kind, decorator);
    try {
      simulation.runSplit();
    } catch (Invariant.ViolatedException e) {
      return List.of(new Violation(e.invariant.name(), e.toString(), List.of()));
    } catch (IOException | RuntimeException e) {
      throw new IllegalStateException("seed " + seed + " of kind " + kind + " failed", e);
    }
    return HistoryChecker.findViolations(simulation.recorder.getHistory()).stream()
        .filter(violation -> !simulation.isImpossibleReadBack(violation))
        .toList();
  }

  private boolean isImpossibleReadBack(Violation violation) {
    return violation.rule().equals(Rule.FINAL_READ_BACK.name())
        && violation.calls().getFirst().endNanos() <= recoveryNanos;
  }

  private SimulatedClients createClients(String idPrefix) {
    return new SimulatedClients(cluster.shards, recorder, idPrefix, cluster::listShards);
  }

  private void runSplit() throws IOException {
    // No client writes these records during the split, so even a recovery must keep them.
    SimulatedClients idleClients = createClients("idle-r");
    root.events.runFor(TimeUnit.SECONDS.toNanos(1));
    checkProgress(idleClients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "storing idle records");
    checkProgress(busyClients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "storing busy records");
    busyClients.startClients();
    root.events.runFor(TimeUnit.SECONDS.toNanos(2));
    cluster.startSplit();
    if (root.scenario.kind() == Scenario.Kind.GATEWAY_DATA_LOSS) {
      recoverAtOneStep();
    } else if (root.scenario.hasFaults()) {
      injectFaults();
    }
    checkProgress(root.events.runUntil(SPLIT_TIMEOUT_NANOS, cluster::isSplitFinished), "the split");
    busyClients.stopClients();
    checkProgress(busyClients.repeatKeyedWrites(SERVICE_TIMEOUT_NANOS), "repeating writes");
    checkProgress(busyClients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "reading busy records");
    checkProgress(idleClients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "reading idle records");
    checkProgress(idleClients.runQuery(SERVICE_TIMEOUT_NANOS), "querying idle records");
    cluster.checkRecordPlacement();
    for (SeedCluster shard : cluster.shards) {
      shard.gateways.forEach(
          gateway -> shard.commands.checkReplica(gateway.getName(), gateway.catchUpDirectory()));
    }
  }

  private void injectFaults() {
    List<FaultInjector> injectors =
        cluster.shards.stream().map(shard -> new FaultInjector(shard, recorder)).toList();
    cluster.shards.forEach(
        shard -> shard.storageNodes.forEach(SimulatedStorageNode::saveDiskImage));
    cluster.setMessageFaultProbability(root.random.nextBoolean() ? 0 : 0.02);
    for (int count = 0; count < MAX_FAULT_COUNT && !cluster.isSplitFinished(); count++) {
      int stepCount = cluster.countCommittedSteps();
      root.events.runUntil(
          root.random.nextLong(MAX_FAULT_GAP_NANOS),
          () -> cluster.countCommittedSteps() != stepCount);
      root.events.runFor(root.random.nextLong(MAX_FAULT_LAG_NANOS));
      injectors.get(cluster.shards.indexOf(cluster.drawBusyShard())).injectOneFault();
    }
    cluster.setMessageFaultProbability(0);
    injectors.forEach(FaultInjector::endAllFaults);
  }

  private void recoverAtOneStep() throws IOException {
    int step = root.random.nextInt(1, STEP_COUNT + 1);
    checkProgress(
        root.events.runUntil(SPLIT_TIMEOUT_NANOS, () -> cluster.countCommittedSteps() >= step),
        "reaching step " + step);
    SeedCluster busyShard = cluster.drawBusyShard();
    List<SeedCluster> lostShards =
        cluster.shards.stream()
            .filter(shard -> shard.equals(busyShard) || root.random.nextBoolean())
            .toList();
    lostShards.forEach(shard -> shard.gateways.forEach(SimulatedGateway::crash));
    busyClients.stopClients();
    busyClients.stopRecording();
    recoveryNanos = recorder.getElapsedNanos();
    for (SeedCluster shard : lostShards) {
      shard.recoverGateways();
    }
    checkProgress(busyClients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "reading after the recovery");
    busyClients = createClients("recovered-r");
    busyClients.startClients();
  }

  private void checkProgress(boolean hasSucceeded, String activity) {
    Invariant.MAKES_PROGRESS.check(
        hasSucceeded, () -> activity + " timed out at step " + cluster.countCommittedSteps());
  }
}
