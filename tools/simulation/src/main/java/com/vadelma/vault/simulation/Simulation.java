package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.History;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Rule;
import com.vadelma.vault.history.Violation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * One deterministic run: load the records, then twice inject faults under load, end them, read
 * everything back and wait for repair. Then grow the store, shrink it and wait for writes to stop.
 * Last, inject a fault that never ends.
 */
final class Simulation {
  private static final int EPISODE_COUNT = 2;
  private static final long EPISODE_NANOS = SECONDS.toNanos(4);
  private static final long SERVICE_TIMEOUT_NANOS = SECONDS.toNanos(20);

  /** A run that writes more has a livelock, and its checkers would exhaust the heap. */
  private static final long MAX_PUT_BYTES = 600_000_000;

  private static final int GROWTH_RECORD_COUNT = 400;
  private static final int CONVERGENCE_TIMEOUT_SECONDS = 120;
  private static final int IDLE_SECONDS = 3;

  /** The time in which a request that a fault has lost times out, and its page is flushed. */
  private static final long READ_RETRY_NANOS = SECONDS.toNanos(3);

  /** A leader's tick of 50 ms, and the commit of its releases. */
  private static final long RELEASE_NANOS = MILLISECONDS.toNanos(150);

  /** The pages that may be retired while the window's oldest entry waits for a flush to commit. */
  private static final int WINDOW_SLACK_PAGES = 512;

  /** A leader's budget for the writes that a provider fails or loses. */
  private static final int FAILED_WRITE_SLOTS = 8192;

  /** The ready log extents, and as many that are partly used or wait for their release. */
  private static final int LOG_SLACK_SLOTS = 512;

  private final SimulatedCluster cluster;
  private final HistoryRecorder recorder;
  private final RedundancyChecker redundancy;
  private SimulatedClients clients;
  private long recoveryNanos;
  private long readRetryEndNanos;

  /** The records that were written during a lasting fault that stops the shard. */
  private List<String> unreadableIds = List.of();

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
    redundancy = new RedundancyChecker(cluster);
    clients = new SimulatedClients(cluster, recorder, "r");
  }

  static Report runSeed(long seed) {
    var simulation = new Simulation(seed);
    List<Violation> violations = new ArrayList<>();
    try {
      simulation.runEpisodes();
      violations.addAll(HistoryChecker.findViolations(simulation.recorder.getHistory()));
      violations.removeIf(simulation::isImpossibleReadBack);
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
    return new Violation(
        rule,
        "at %d ns, after '%s': %s"
            .formatted(
                recorder.getElapsedNanos(),
                recorder.getHistory().events().getLast().description(),
                trace),
        List.of());
  }

  private boolean isImpossibleReadBack(Violation violation) {
    return violation.rule().equals(Rule.FINAL_READ_BACK.name())
        && (violation.calls().getFirst().endNanos() <= recoveryNanos
            || unreadableIds.contains(violation.calls().getFirst().invocation().recordId()));
  }

  private void runFaults(boolean isFirstEpisode) throws IOException {
    var injector = new FaultInjector(cluster, recorder);
    injector.injectFaults(EPISODE_NANOS);
    Scenario.Kind kind = cluster.scenario.kind();
    if (kind == Scenario.Kind.PROVIDER_DATA_LOSS) {
      injector.loseProviderData();
    }
    injector.endAllFaults();
    readRetryEndNanos = cluster.events.getNowNanos() + READ_RETRY_NANOS;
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
    Deployment deployment = Deployment.drawDeployment(cluster.scenario, cluster.random);
    recorder.recordEvent(deployment.toString());
    deployment.configureCluster(cluster);
    cluster.startNodes();
    checkPutBytesPeriodically();
    cluster.events.runFor(SECONDS.toNanos(1));
    checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "the first stores");
    cluster.log.setOpensOldExtents(false);
    // Requests would move the sweep past old extents in any case, so half of the runs wait first.
    if (deployment.hasOldExtents() && cluster.random.nextBoolean()) {
      waitForConversion();
    }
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
      redundancy.waitForRedundancy();
      cluster.events.runUntil(SERVICE_TIMEOUT_NANOS, cluster.logChecker::isRefillComplete);
      cluster.logChecker.checkRefill();
    }
    for (SimulatedGateway gateway : cluster.gateways) {
      cluster.directoryChecker.checkReplica(gateway.getName(), gateway.catchUpDirectory());
    }
    checkSpace();
    waitForConversion();
    growAndShrinkStore();
    if (cluster.scenario.hasFaults()) {
      runLastingFault();
    } else {
      checkService(
          recorder.getHistory().calls().stream().allMatch(Call::hasDefiniteAnswer),
          "a call in a run without faults");
    }
  }

  private void checkPutBytesPeriodically() {
    long putBytes =
        cluster.storageNodes.stream().mapToLong(SimulatedStorageNode::getPutBytes).sum();
    Invariant.MAKES_PROGRESS.check(putBytes < MAX_PUT_BYTES, () -> putBytes + " bytes were put");
    cluster.events.schedule(SECONDS.toNanos(1), this::checkPutBytesPeriodically);
  }

  private void waitForConversion() {
    PageTable pages = cluster.getCommittedDirectory().getPages();
    Invariant.OLD_EXTENTS_ARE_CONVERTED.check(
        cluster.events.runUntil(
            SECONDS.toNanos(CONVERGENCE_TIMEOUT_SECONDS),
            () -> OldExtents.listNumbers(pages).isEmpty()),
        () -> "the extents " + OldExtents.listNumbers(pages) + " still have the first format");
  }

  /**
   * Writes must stop under any lasting fault. If enough nodes are left, the shard must also serve,
   * erase what it stored before a key rotation, and survive the loss of all gateways' memory.
   */
  private void runLastingFault() {
    clients = new SimulatedClients(cluster, recorder, "last-r");
    checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "storing before the last fault");
    clients.startClients();
    cluster.events.runFor(cluster.random.nextLong(SECONDS.toNanos(1)));
    LastingFault fault = LastingFault.drawFault(cluster);
    recorder.recordEvent(fault.toString());
    fault.injectFault(cluster);
    cluster.events.runFor(EPISODE_NANOS);
    clients.stopClients();
    var healthyNodes = new ArrayList<>(cluster.storageNodes);
    healthyNodes.removeAll(fault.nodes());
    new IdleChecker(cluster, healthyNodes).waitUntilWritesStop(computeMaxBytesPerNode());
    redundancy.checkStatus(
        fault.nodes().stream().filter(node -> !node.getProcess().isRunning()).toList());
    if (fault.allowsService(cluster.getMembership())) {
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "fetching during " + fault);
      checkService(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS), "storing during " + fault);
      var erasure = new ErasureChecker(cluster);
      recorder.recordEvent("rotate the key");
      cluster.rotateKey();
      erasure.waitForErasure(healthyNodes);
      recorder.recordEvent("restart all gateways");
      cluster.gateways.forEach(SimulatedGateway::crash);
      cluster.gateways.forEach(SimulatedGateway::start);
      checkService(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS), "restarting during " + fault);
    } else {
      unreadableIds = clients.getRecordIds();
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

  /** Allows twice the sweep's target, for the pools and for extents that wait for their release. */
  private long computeMaxStoredPages() {
    var settings = cluster.scenario.settings();
    return (long) (2 * settings.spaceFactor() * estimateLivePages())
        + 16L * settings.minPadPoolSize();
  }

  private int computeMaxWindowPages() {
    return 2 * cluster.scenario.settings().computeMaxPoolDelay(estimateLivePages())
        + WINDOW_SLACK_PAGES;
  }

  /**
   * A node has at most one piece of each slot of the data and the log. As much again is allowed for
   * unused pads, the backup and the node's own headers.
   */
  private long computeMaxBytesPerNode() {
    long slotCount = computeMaxStoredPages() + computeMaxWindowPages() + LOG_SLACK_SLOTS;
    return (2 * slotCount + FAILED_WRITE_SLOTS) * cluster.scenario.settings().pageBytes();
  }

  private long estimateLivePages() {
    return cluster.getCommittedDirectory().getRecords().estimateLivePages();
  }

  private void checkSpace() {
    long pageCount = cluster.getCommittedDirectory().getPages().getPageCount();
    Invariant.SPACE_IS_BOUNDED.check(
        pageCount <= computeMaxStoredPages(),
        () -> pageCount + " stored pages for " + estimateLivePages() + " live pages");
    waitForReleaseOfShrunkWindow();
    long checkNanos = cluster.events.getNowNanos();
    if (checkNanos < readRetryEndNanos && countExcessLogPages() > 0) {
      // Only a get or a flush that a fault has lost may keep the log long, and only until its
      // retry.
      int excessPageCount = countExcessLogPages() - countPagesBehindFailedReads();
      long epoch = cluster.logChecker.getCommittedEpoch();
      String description = describeLog();
      cluster.events.runFor(readRetryEndNanos - checkNanos);
      Invariant.LOG_IS_BOUNDED.check(
          excessPageCount <= cluster.traffic.countPagesBehindLostFlushes(epoch, checkNanos),
          () -> description);
    }
    if (countExcessLogPages() > 0 && mayDeferReleases()) {
      waitForDeferredReleases();
    }
    Invariant.LOG_IS_BOUNDED.check(countExcessLogPages() <= 0, this::describeLog);
  }

  /** The extents of a window that a fault had lengthened outlast it by one tick and one commit. */
  private void waitForReleaseOfShrunkWindow() {
    long nowNanos = cluster.events.getNowNanos();
    if (nowNanos < readRetryEndNanos
        && countExcessLogPages() > 0
        && countWindowPages() <= computeMaxWindowPages()
        && countLogSlots() - LOG_SLACK_SLOTS
            <= cluster.traffic.findMaxWindowPages(nowNanos - RELEASE_NANOS)) {
      cluster.events.runFor(RELEASE_NANOS);
    }
  }

  /**
   * A leader releases no extent that its refill reads. Only earlier leaders' extents that await
   * their release may exceed the bound, and only while the refill advances.
   */
  private void waitForDeferredReleases() {
    int neededSlotCount =
        cluster.getCommittedDirectory().getPages().getLogExtents().stream()
            .filter(
                extent ->
                    extent.getState() == Extent.State.OPEN
                        || cluster.logChecker.isLogOfCurrentLeader(extent)
                        || extent.isReferenced()
                        || extent.hasRecentlyRetiredPage())
            .mapToInt(Extent::getWrittenSlotCount)
            .sum();
    Invariant.LOG_IS_BOUNDED.check(countExcessLogPages(neededSlotCount) <= 0, this::describeLog);
    cluster.events.runUntil(SERVICE_TIMEOUT_NANOS, () -> !mayDeferReleases());
  }

  private boolean mayDeferReleases() {
    return cluster.logChecker.mayDeferReleases(cluster.events.getNowNanos());
  }

  /**
   * No leader can flush a page that it has failed to read. So directly after faults, the window is
   * measured from the oldest live page that the leader wrote to the log and need not read.
   */
  private int countPagesBehindFailedReads() {
    PageTable pages = cluster.getCommittedDirectory().getPages();
    return (int)
        Arrays.stream(pages.getRecentlyRetiredPages())
            .takeWhile(
                slot ->
                    !pages.hasLiveEntry(slot)
                        || !cluster.logChecker.isLogOfCurrentLeader(pages.getExtentOf(slot)))
            .count();
  }

  private String describeLog() {
    return countLogSlots() + " log slots, and a window of " + countWindowPages() + " pages";
  }

  /**
   * Returns by how many pages the window or the log exceeds its bound; at most 0 if neither does.
   */
  private int countExcessLogPages() {
    return countExcessLogPages(countLogSlots());
  }

  private int countExcessLogPages(int logSlotCount) {
    return Math.max(countWindowPages(), logSlotCount - LOG_SLACK_SLOTS) - computeMaxWindowPages();
  }

  private int countWindowPages() {
    return cluster.getCommittedDirectory().getPages().getRecentlyRetiredCount();
  }

  private int countLogSlots() {
    PageTable pages = cluster.getCommittedDirectory().getPages();
    return pages.getLogExtents().stream().mapToInt(Extent::getWrittenSlotCount).sum();
  }
}
