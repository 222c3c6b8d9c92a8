package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.History;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Rule;
import com.vadelma.vault.history.Violation;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * One deterministic run: load the records, then three times inject faults under load, end them and
 * read everything back. Last wait until the shard is idle, in half of the runs under a fault that
 * never ends.
 */
public final class Simulation {
  private static final int EPISODE_COUNT = 3;
  private static final long EPISODE_NANOS = SECONDS.toNanos(4);
  private static final long SERVICE_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final int MAX_EXTRA_ELECTIONS = 6;
  private static final int MAX_PAD_CYCLE_SECONDS = 180;
  private static final int MAX_PROVIDER_DELAY_MILLIS = 40;

  /** For the creation, failed jobs and refreshes. A run that writes more has a livelock. */
  private static final long MAX_FIXED_PUT_BYTES = 4_000_000_000L;

  /** A step writes about 56 KB with three copies of full pads. */
  private static final long MAX_PUT_BYTES_PER_STEP = 100_000;

  /**
   * A node may hold a whole copy of its provider's part. That is about 50 MB for a shard of 10 MB,
   * and failed jobs may add their retry budget of 64 MiB.
   */
  private static final long MAX_BYTES_PER_NODE = 160L << 20;

  private final SeedCluster cluster;
  private final HistoryRecorder recorder;
  private final InventoryChecker inventory;
  private SimulatedClients clients;
  private boolean hasLostSlots;
  private boolean losesProvider;
  private long recoveryNanos;

  /** The records that were written during a lasting fault that stops the shard. */
  private List<String> unreadableIds = List.of();

  private Simulation(long seed, SeedCluster cluster) {
    this.cluster = cluster;
    recorder = new HistoryRecorder(seed, cluster.events::getNowNanos);
    inventory = new InventoryChecker(cluster);
    clients = new SimulatedClients(cluster, recorder, "r");
  }

  /** Runs the scenario that {@code seed} draws. */
  public static SeedReport runSeed(long seed) {
    return runSeed(seed, ScenarioGenerator::drawScenario, EngineDecorator.NONE);
  }

  static SeedReport runSeed(
      long seed, Function<RandomGenerator, Scenario> drawScenario, EngineDecorator decorator) {
    var cluster = new SeedCluster(seed, drawScenario, decorator);
    var simulation = new Simulation(seed, cluster);
    List<Violation> violations = new ArrayList<>();
    try {
      simulation.runPhases();
    } catch (Invariant.ViolatedException e) {
      violations.add(simulation.toViolation(e.invariant.name(), e));
    } catch (RuntimeException e) {
      violations.add(simulation.toViolation("NO_UNCAUGHT_EXCEPTION", e));
    }
    boolean isComplete = violations.isEmpty();
    History history = simulation.recorder.getHistory();
    HistoryChecker.findViolations(history).stream()
        .filter(violation -> !simulation.isImpossibleReadBack(violation, isComplete))
        .forEach(violations::add);
    var counts = new TreeMap<>(cluster.commands.getCounts());
    counts.put("events", cluster.events.getEventNumber());
    counts.put("steps", cluster.getCommittedDirectory().getStepCount());
    counts.put("put MB", simulation.sumPutBytes() / 1_000_000);
    cluster.pagePool.recycleSlabs();
    return new SeedReport(cluster.scenario, violations, history, counts);
  }

  private Violation toViolation(String rule, Exception cause) {
    var trace = new StringWriter();
    cause.printStackTrace(new PrintWriter(trace));
    String lastEvent = recorder.getHistory().events().getLast().description();
    return new Violation(
        rule,
        "at %d ns, after '%s': %s".formatted(recorder.getElapsedNanos(), lastEvent, trace),
        List.of());
  }

  private boolean isImpossibleReadBack(Violation violation, boolean isRunComplete) {
    return violation.rule().equals(Rule.FINAL_READ_BACK.name())
        && (!isRunComplete
            || violation.calls().getFirst().endNanos() <= recoveryNanos
            || unreadableIds.contains(violation.calls().getFirst().invocation().recordId()));
  }

  private void runPhases() {
    startCluster();
    List<SimulatedStorageNode> unreliableNodes = FaultInjector.drawUnreliableNodes(cluster);
    boolean hasFaultsDuringCreation =
        cluster.scenario.hasFaults() && cluster.random.nextInt(4) == 0;
    if (hasFaultsDuringCreation) {
      runEpisode(unreliableNodes);
    }
    checkService(
        cluster.events.runUntil(SERVICE_TIMEOUT_NANOS, cluster.getCommittedDirectory()::isCreated),
        "the creation");
    checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "the first stores");
    for (int episode = hasFaultsDuringCreation ? 1 : 0; episode < EPISODE_COUNT; episode++) {
      if (episode == EPISODE_COUNT - 1
          && cluster.scenario.kind() == Scenario.Kind.PROVIDER_DATA_LOSS) {
        losesProvider = cluster.random.nextInt(3) > 0;
        recorder.recordEvent(cluster.damager.damageSlots(true));
        hasLostSlots = true;
      }
      runEpisode(unreliableNodes);
      // Other nodes may lose data only after the repair, which a shard in use starts late
      // otherwise.
      if (cluster.scenario.settings().nodeReplacementSeconds() == 1 && !hasLostSlots) {
        inventory.waitForRedundancy();
        unreliableNodes = FaultInjector.drawUnreliableNodes(cluster);
      }
      if (episode == 1 && cluster.random.nextInt(5) == 0) {
        checkService(clients.deleteAllRecords(SERVICE_TIMEOUT_NANOS), "shrinking the shard");
      }
    }
    checkService(clients.storeSomeRecords(SERVICE_TIMEOUT_NANOS), "storing after the faults");
    checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "the read-back of those stores");
    if (!cluster.scenario.hasFaults()) {
      checkAnswersWithoutFaults();
    }
    if (cluster.scenario.hasFaults() && !hasLostSlots && cluster.random.nextBoolean()) {
      runLastingFault();
    } else {
      runIdlePhase();
    }
    checkReplicas();
  }

  private void runIdlePhase() {
    boolean rotatesKey =
        hasLostSlots || !cluster.scenario.hasFaults() || cluster.random.nextBoolean();
    LongSet oldFingerprints = cluster.extents.collectFingerprints();
    if (rotatesKey) {
      cluster.rotateKey();
    }
    recorder.recordEvent(rotatesKey ? "rotate the key, and wait" : "wait until the shard is idle");
    var idleChecker = new IdleChecker(cluster, cluster.storageNodes);
    idleChecker.waitUntilWritesStop(MAX_BYTES_PER_NODE);
    if (hasLostSlots) {
      // The refresh has met every lost slot by now, and no record needs one any longer.
      recorder.recordEvent("abandon the missing slots");
      CompletableFuture<Long> slotCount = cluster.drawLeader().getShard().abandonMissingSlots();
      idleChecker.waitUntilWritesStop(MAX_BYTES_PER_NODE);
      checkService(slotCount.state() == Future.State.SUCCESS, "abandoning the missing slots");
    }
    inventory.checkLeftoverExtents(cluster.storageNodes);
    inventory.waitForRedundancy();
    if (rotatesKey) {
      inventory.checkErasure(oldFingerprints);
      recorder.recordEvent("retire the old keys, and restart all gateways");
      cluster.retireOldKeys();
      cluster.gateways.forEach(SimulatedGateway::crash);
      cluster.gateways.forEach(SimulatedGateway::start);
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "reading without the old keys");
    }
  }

  private void startCluster() {
    var delayMillis = new ArrayList<Integer>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      boolean isDistant = cluster.random.nextInt(4) == 0;
      delayMillis.add(isDistant ? cluster.random.nextInt(MAX_PROVIDER_DELAY_MILLIS) : 0);
      cluster.network.setProviderDelay(provider, MILLISECONDS.toNanos(delayMillis.getLast()));
    }
    int nodeCount = cluster.scenario.nodesPerProvider();
    int machineCount =
        cluster.random.nextInt(5) == 0 ? cluster.random.nextInt(1, nodeCount) : nodeCount;
    cluster.limitMachineCount(machineCount);
    recorder.recordEvent(
        "start on %d machines, with provider delays of %s ms".formatted(machineCount, delayMillis));
    cluster.startNodes();
    if (cluster.random.nextInt(4) > 0) {
      recorder.recordEvent("stream to successors");
      new SuccessorStreams(cluster).updateStreams();
    }
    checkPutBytesPeriodically();
  }

  private void runEpisode(List<SimulatedStorageNode> unreliableNodes) {
    clients.startClients();
    if (cluster.scenario.hasFaults()) {
      boolean losesHeartbeats = cluster.random.nextInt(3) == 0;
      cluster.log.setHeartbeatLossProbability(losesHeartbeats ? cluster.random.nextDouble() : 0);
      var injector = new FaultInjector(cluster, recorder, unreliableNodes);
      if (cluster.random.nextInt(3) == 0) {
        recorder.recordEvent(cluster.damager.damageSlots(false));
      }
      // Few of the injector's faults change the leader, and the hardest cases need several changes.
      for (int count = cluster.random.nextInt(-MAX_EXTRA_ELECTIONS, MAX_EXTRA_ELECTIONS + 1);
          count > 0;
          count--) {
        cluster.events.schedule(cluster.random.nextLong(EPISODE_NANOS), this::forceElection);
      }
      injector.injectFaults(EPISODE_NANOS);
      if (losesProvider) {
        injector.loseProviderData();
      }
      injector.endAllFaults();
      cluster.damager.endTemporaryDamage();
      cluster.log.setHeartbeatLossProbability(0);
      if (cluster.scenario.kind() == Scenario.Kind.GATEWAY_DATA_LOSS
          && recoveryNanos == 0
          && cluster.getCommittedDirectory().getRecordCount() > 0) {
        recoverFromBackup(injector);
      }
    } else {
      cluster.events.runFor(EPISODE_NANOS);
    }
    cluster.events.runFor(SECONDS.toNanos(1));
    for (int seconds = 0; cluster.damager.mayBindLostPads(); seconds++) {
      checkService(seconds < MAX_PAD_CYCLE_SECONDS, "replacing the arrays with lost slots");
      cluster.events.runFor(SECONDS.toNanos(1));
    }
    clients.stopClients();
    if (hasLostSlots) {
      clients.fetchAllRecords(SECONDS.toNanos(3));
      checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "overwriting lost records");
    }
    checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "the read-back");
    checkService(clients.runQuery(SERVICE_TIMEOUT_NANOS), "a query after the read-back");
    waitForPlannedJobs();
    checkReplicas();
  }

  private void forceElection() {
    recorder.recordEvent("force an election");
    cluster.log.electLeader();
  }

  /** Loses all gateways at once, and recovers while one node lies. */
  private void recoverFromBackup(FaultInjector injector) {
    recorder.recordEvent("lose all gateways");
    cluster.gateways.forEach(SimulatedGateway::crash);
    clients.stopClients();
    clients.stopRecording();
    recoveryNanos = recorder.getElapsedNanos();
    SimulatedStorageNode lyingNode = injector.startLyingNode();
    try {
      cluster.recoverGateways();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lyingNode.setLies(Set.of());
    checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "reading recovered records");
    checkService(clients.runQuery(SERVICE_TIMEOUT_NANOS), "querying recovered records");
    clients = new SimulatedClients(cluster, recorder, "recovered-r");
    clients.startClients();
  }

  /** Cached records are served even if jobs have stopped, so the read-back does not show that. */
  private void waitForPlannedJobs() {
    ShardDirectory directory = cluster.getCommittedDirectory();
    long lastId = directory.getJobs().stream().mapToLong(PlannedJob::id).max().orElse(-1);
    Invariant.MAKES_PROGRESS.check(
        cluster.events.runUntil(
            SERVICE_TIMEOUT_NANOS, () -> cluster.commands.getLastFinishedJobId() >= lastId),
        () -> "job " + lastId + " is unfinished");
  }

  private void checkReplicas() {
    for (SimulatedGateway gateway : cluster.gateways) {
      cluster.commands.checkReplica(gateway.getName(), gateway.catchUpDirectory());
    }
  }

  /** The load can exceed what jobs can write, so a refusal for overload is no failure. */
  private void checkAnswersWithoutFaults() {
    for (Call call : recorder.getHistory().calls()) {
      Invariant.MAKES_PROGRESS.check(
          call.hasDefiniteAnswer() || String.valueOf(call.answer().detail()).endsWith("OVERLOADED"),
          () -> "a run without faults has " + call);
    }
  }

  /**
   * Writes must stop under any lasting fault. If enough nodes are left, the shard must also serve,
   * and survive the loss of all gateways' memory.
   */
  private void runLastingFault() {
    boolean isRedundant = inventory.findIncompleteColumn().isEmpty();
    SimulatedClients earlierClients = clients;
    clients = new SimulatedClients(cluster, recorder, "last-r");
    clients.startClients();
    cluster.events.runFor(cluster.random.nextLong(SECONDS.toNanos(1)));
    LastingFault fault = LastingFault.drawFault(cluster);
    recorder.recordEvent(fault.toString());
    fault.injectFault(cluster);
    cluster.events.runFor(EPISODE_NANOS / 2);
    clients.stopClients();
    if (isRedundant && fault.allowsService(cluster.getMembership())) {
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "fetching during " + fault);
      recorder.recordEvent("restart all gateways");
      cluster.gateways.forEach(SimulatedGateway::crash);
      cluster.gateways.forEach(SimulatedGateway::start);
      checkService(
          earlierClients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "restarting during " + fault);
      checkService(clients.deleteAllRecords(SERVICE_TIMEOUT_NANOS), "deleting during " + fault);
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "the last read-back");
    } else {
      unreadableIds = clients.getRecordIds();
    }
    var healthyNodes = new ArrayList<>(cluster.storageNodes);
    healthyNodes.removeAll(fault.nodes());
    new IdleChecker(cluster, healthyNodes).waitUntilWritesStop(MAX_BYTES_PER_NODE);
  }

  private long sumPutBytes() {
    return cluster.storageNodes.stream().mapToLong(SimulatedStorageNode::getPutBytes).sum();
  }

  private void checkPutBytesPeriodically() {
    long putBytes = sumPutBytes();
    long stepCount = cluster.getCommittedDirectory().getStepCount();
    Invariant.MAKES_PROGRESS.check(
        putBytes < MAX_FIXED_PUT_BYTES + stepCount * MAX_PUT_BYTES_PER_STEP,
        () -> putBytes + " bytes were put for " + stepCount + " steps");
    cluster.events.schedule(SECONDS.toNanos(1), this::checkPutBytesPeriodically);
  }

  private void checkService(boolean isServed, String activity) {
    Invariant.MAKES_PROGRESS.check(
        isServed,
        () ->
            activity
                + " failed; last failure "
                + recorder.getHistory().calls().reversed().stream()
                    .filter(call -> !call.hasDefiniteAnswer())
                    .findFirst());
  }
}
