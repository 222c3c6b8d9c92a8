package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.History;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Rule;
import com.vadelma.vault.history.Violation;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One deterministic run: load the records, then twice inject faults under load, end them, read
 * everything back and wait for repair. Then grow the store, shrink it and wait for writes to stop.
 */
final class Simulation {
  private static final int EPISODE_COUNT = 2;
  private static final long EPISODE_NANOS = SECONDS.toNanos(4);
  private static final long SERVICE_TIMEOUT_NANOS = SECONDS.toNanos(20);

  /** A repair request to a node that then crashes is retried after its timeout of 120 s. */
  private static final int REPAIR_TIMEOUT_SECONDS = 180;

  private static final int GROWTH_RECORD_COUNT = 400;
  private static final int CONVERGENCE_TIMEOUT_SECONDS = 120;
  private static final int IDLE_SECONDS = 3;

  /** A lost get keeps its page in the window until it has timed out and been repeated. */
  private static final long READ_RETRY_NANOS = SECONDS.toNanos(2);

  /** The pages that may be retired while the window's oldest entry waits for a flush to commit. */
  private static final int WINDOW_SLACK_PAGES = 512;

  /** The ready log extents, and as many that are partly used or wait for their release. */
  private static final int LOG_SLACK_SLOTS = 512;

  private final SimulatedCluster cluster;
  private final HistoryRecorder recorder;
  private SimulatedClients clients;
  private long recoveryNanos;

  /** The outcome of a seed, with counts that show how much of the engine it exercised. */
  record Report(
      Scenario scenario,
      List<Violation> violations,
      History history,
      long eventCount,
      long relocationCount,
      long releaseCount) {}

  private Simulation(long seed) {
    cluster = new SimulatedCluster(seed, Scenario::drawScenario);
    recorder = new HistoryRecorder(seed, cluster.events::getNowNanos);
    clients = new SimulatedClients(cluster, recorder, "r");
  }

  static Report runSeed(long seed) {
    var simulation = new Simulation(seed);
    List<Violation> violations = new ArrayList<>();
    try {
      simulation.runEpisodes();
      violations.addAll(HistoryChecker.findViolations(simulation.recorder.getHistory()));
      violations.removeIf(simulation::isReadBackBeforeRecovery);
    } catch (Invariant.ViolatedException e) {
      violations.add(simulation.toViolation(e.invariant.name(), e));
    } catch (IOException | RuntimeException e) {
      violations.add(simulation.toViolation("NO_UNCAUGHT_EXCEPTION", e));
    }
    SimulatedCluster cluster = simulation.cluster;
    return new Report(
        cluster.scenario,
        violations,
        simulation.recorder.getHistory(),
        cluster.events.getEventNumber(),
        cluster.directoryChecker.getRelocationCount(),
        cluster.directoryChecker.getReleaseCount());
  }

  private Violation toViolation(String rule, Exception cause) {
    var trace = new StringWriter();
    cause.printStackTrace(new PrintWriter(trace));
    return new Violation(rule, "at " + recorder.getElapsedNanos() + " ns: " + trace, List.of());
  }

  private boolean isReadBackBeforeRecovery(Violation violation) {
    return violation.rule().equals(Rule.FINAL_READ_BACK.name())
        && violation.calls().getFirst().endNanos() <= recoveryNanos;
  }

  private void runFaults(boolean isFirstEpisode) throws IOException {
    var injector = new FaultInjector(cluster, recorder);
    injector.injectFaults(EPISODE_NANOS);
    Scenario.Kind kind = cluster.scenario.kind();
    if (kind == Scenario.Kind.PROVIDER_DATA_LOSS) {
      injector.loseProviderData();
    }
    injector.endAllFaults();
    if (kind == Scenario.Kind.GATEWAY_DATA_LOSS && isFirstEpisode) {
      recorder.recordEvent("lose all gateways");
      cluster.gateways.forEach(SimulatedGateway::crash);
      clients.stopClients();
      clients.stopRecording();
      recoveryNanos = recorder.getElapsedNanos();
      SimulatedStorageNode lyingNode = injector.startLyingNode();
      cluster.recoverGateways();
      lyingNode.setLies(Set.of());
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "reading recovered records");
      clients = new SimulatedClients(cluster, recorder, "recovered-r");
    }
  }

  private void runEpisodes() throws IOException {
    SimulatedSuccessors.enableSuccessors(cluster);
    cluster.startNodes();
    cluster.events.runFor(SECONDS.toNanos(1));
    checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "the first stores");
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      clients.startClients();
      if (cluster.scenario.hasFaults()) {
        runFaults(episode == 0);
      } else {
        cluster.events.runFor(EPISODE_NANOS);
      }
      cluster.events.runFor(SECONDS.toNanos(1));
      clients.stopClients();
      if (cluster.scenario.kind() == Scenario.Kind.PROVIDER_DATA_LOSS) {
        clients.fetchAllRecords(SECONDS.toNanos(2));
        checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "overwriting lost records");
      }
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "the read-back");
      waitForRedundancy();
      cluster.events.runUntil(SERVICE_TIMEOUT_NANOS, cluster.logChecker::isRefillComplete);
      cluster.logChecker.checkRefill();
    }
    for (SimulatedGateway gateway : cluster.gateways) {
      cluster.directoryChecker.checkReplica(gateway.getName(), gateway.catchUpDirectory());
    }
    checkSpace();
    growAndShrinkStore();
    if (!cluster.scenario.hasFaults()) {
      checkService(
          recorder.getHistory().calls().stream().allMatch(Call::hasDefiniteAnswer),
          "a call in a run without faults");
    }
  }

  private void growAndShrinkStore() {
    // Skips a short erasure deadline, with which the sweep never stops writing for long.
    if (cluster.scenario.settings().erasureDeadlineSeconds() < CONVERGENCE_TIMEOUT_SECONDS) {
      return;
    }
    var batches = new ArrayList<SimulatedClients>();
    while (batches.size() * cluster.scenario.recordCount() < GROWTH_RECORD_COUNT) {
      batches.add(new SimulatedClients(cluster, recorder, "grown" + batches.size() + "-r"));
      checkService(batches.getLast().storeAllRecords(SERVICE_TIMEOUT_NANOS), "growing the store");
    }
    if (cluster.random.nextBoolean()) {
      batches.add(clients);
    }
    for (SimulatedClients batch : batches) {
      checkService(batch.deleteAllRecords(SERVICE_TIMEOUT_NANOS), "shrinking the store");
    }
    Invariant.WRITES_STOP.check(
        waitUntilWritesStop(),
        () -> "pages are written " + CONVERGENCE_TIMEOUT_SECONDS + " s after the last request");
    checkSpace();
    batches.forEach(
        batch -> checkService(batch.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "the last read-back"));
  }

  private boolean waitUntilWritesStop() {
    for (int seconds = 0; seconds < CONVERGENCE_TIMEOUT_SECONDS; seconds += IDLE_SECONDS) {
      long writtenPageCount = cluster.metrics.getCount(Counter.PAGES_WRITTEN);
      cluster.events.runFor(SECONDS.toNanos(IDLE_SECONDS));
      if (cluster.metrics.getCount(Counter.PAGES_WRITTEN) == writtenPageCount) {
        return true;
      }
    }
    return false;
  }

  private void checkService(boolean served, String activity) {
    Invariant.MAKES_PROGRESS.check(
        served,
        () ->
            activity
                + " failed; last failure "
                + recorder.getHistory().calls().reversed().stream()
                    .filter(call -> !call.hasDefiniteAnswer())
                    .findFirst());
  }

  private void waitForRedundancy() {
    for (int seconds = 0; seconds < REPAIR_TIMEOUT_SECONDS; seconds++) {
      if (findMissingCopy().isEmpty()) {
        return;
      }
      cluster.events.runFor(SECONDS.toNanos(1));
    }
    Optional<String> missingCopy = findMissingCopy();
    Invariant.REDUNDANCY_RETURNS.check(missingCopy.isEmpty(), missingCopy::orElseThrow);
  }

  /** Looks at the nodes' disks for the shares of live pages and for the unused pads. */
  private Optional<String> findMissingCopy() {
    PageTable pages = cluster.getCommittedDirectory().getPages();
    List<Long> livePages = cluster.directoryChecker.listLivePages(cluster.getCommittedDirectory());
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<Long> slots = new ArrayList<>();
      for (long page : livePages) {
        slots.add(pages.getShareSlot(page, provider));
      }
      for (Extent extent : pages.getExtents()) {
        for (int offset = 0; offset < extent.getCapacity(); offset++) {
          if (extent.hasUnusedPad(offset, provider)) {
            slots.add(Slots.of(extent.getNumber(), offset));
          }
        }
      }
      for (long slot : slots) {
        Extent extent = pages.getExtentOf(slot);
        Label label = cluster.names.computeShareLabel(provider, extent, slot);
        int[] nodeIds = extent.getReplicas(provider);
        for (int column = 0; column < nodeIds.length; column++) {
          SimulatedStorageNode node = cluster.storageNodes.get(nodeIds[column] - 1);
          Label pieceLabel = cluster.traffic.findPieceLabel(label, column);
          if (pieceLabel != null && !node.holdsShare(pieceLabel)) {
            return Optional.of(
                "%s lacks slot %d of %s extent %d with replicas %s"
                    .formatted(
                        node.getName(),
                        slot,
                        extent.getState(),
                        extent.getNumber(),
                        Arrays.toString(extent.getReplicas(provider))));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Allows twice the sweep's target, for the pools and for extents that wait for their release. */
  private void checkSpace() {
    long livePages = cluster.getCommittedDirectory().getRecords().estimateLivePages();
    var settings = cluster.scenario.settings();
    long limit = (long) (2 * settings.spaceFactor() * livePages) + 16L * settings.minPadPoolSize();
    long pageCount = cluster.getCommittedDirectory().getPages().getPageCount();
    Invariant.SPACE_IS_BOUNDED.check(
        pageCount <= limit, () -> pageCount + " stored pages for " + livePages + " live pages");
    checkLogSpace(2 * settings.computeMaxPoolDelay(livePages) + WINDOW_SLACK_PAGES);
  }

  private void checkLogSpace(int maxWindowPages) {
    PageTable pages = cluster.getCommittedDirectory().getPages();
    if (cluster.scenario.hasFaults()) {
      cluster.events.runFor(READ_RETRY_NANOS);
    }
    int windowPages = pages.getRecentlyRetiredCount();
    int slotCount = pages.getLogExtents().stream().mapToInt(Extent::getWrittenSlotCount).sum();
    Invariant.LOG_IS_BOUNDED.check(
        windowPages <= maxWindowPages && slotCount <= maxWindowPages + LOG_SLACK_SLOTS,
        () -> slotCount + " log slots, and a window of " + windowPages + " pages");
  }
}
