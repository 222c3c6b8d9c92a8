package com.vadelma.vault.verification.faults;

import com.vadelma.vault.history.HistoryRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The script of each {@link Scenario}. Load runs throughout, and the seed draws every victim. */
final class ScenarioSteps {
  /** Longer than the election timeout and than an operation's timeout. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(4);

  private static final Duration OUTAGE_DURATION = FAULT_DURATION.plusMillis(500);

  private static final int MIXED_FAULT_COUNT = 24;

  private final FaultyCluster cluster;
  private final RecordedRun run;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;
  private final VerdictChecker verdicts;

  ScenarioSteps(
      FaultyCluster cluster, RecordedRun run, HistoryRecorder recorder, RandomGenerator random) {
    this.cluster = cluster;
    this.run = run;
    this.recorder = recorder;
    this.random = random;
    verdicts = new VerdictChecker(cluster, run);
  }

  SlowGatewaySteps prepareSlowGateway(int gatewayIndex) throws IOException {
    return new SlowGatewaySteps(cluster, run, recorder, gatewayIndex);
  }

  void runWithoutFaults() throws InterruptedException {
    Thread.sleep(FAULT_DURATION);
  }

  void killReplicas() throws IOException {
    List<String> names = drawReplicas();
    for (String name : names) {
      verdicts.waitUntilStopIsApproved(name);
    }
    cluster.killNodes(names);
    run.checkService();
    verdicts.checkHealthAndReadiness();
    List<String> nativeNames = listOthers(cluster.getAllNames(), cluster.getPostgresqlNames());
    verdicts.killFirstApprovedNode(listOthers(nativeNames, names));
  }

  void pauseReplicas() throws IOException {
    List<String> names = drawReplicas();
    names.removeAll(cluster.getGatewayNames());
    cluster.pauseNodes(names);
    run.checkService();
  }

  /**
   * Pauses a leader, which resumes with requests in its sockets after its successor has written.
   */
  void pauseLeader() throws IOException, InterruptedException {
    cluster.pauseNodes(drawGateway());
    run.checkService();
    cluster.resumeAllNodes();
    Thread.sleep(FAULT_DURATION.dividedBy(2));
  }

  /**
   * Cuts a leader off from the other gateways but not from clients and providers, so that only the
   * log can prevent stale answers.
   */
  void isolateLeader() throws IOException, InterruptedException {
    List<String> gateway = drawGateway();
    cluster.blockBothWays(gateway, listOthers(cluster.getGatewayNames(), gateway));
    Thread.sleep(FAULT_DURATION);
    run.checkService();
    verdicts.checkHealthAndReadiness();
  }

  void partitionOneWay() throws InterruptedException {
    List<String> gateway = drawGateway();
    List<String> others = listOthers(cluster.getGatewayNames(), gateway);
    cluster.blockOneWay(gateway, others);
    Thread.sleep(FAULT_DURATION);
    cluster.unblockAllTraffic();
    cluster.blockOneWay(others, gateway);
    Thread.sleep(FAULT_DURATION);
    cluster.unblockAllTraffic();
    cluster.blockOneWay(drawProvider(), drawGateway());
    Thread.sleep(FAULT_DURATION);
  }

  /** Freezes, cuts off and kills a whole provider in turn. Nothing may be answered meanwhile. */
  void interruptProvider() throws IOException, InterruptedException {
    cluster.pauseNodes(drawProvider());
    observeOutage();
    cluster.resumeAllNodes();
    run.checkService();
    cluster.blockBothWays(cluster.getGatewayNames(), drawProvider());
    observeOutage();
    cluster.unblockAllTraffic();
    run.checkService();
    cluster.killNodes(drawProvider());
    observeOutage();
    verdicts.checkHealthAndReadiness();
  }

  private void observeOutage() throws InterruptedException {
    long startNanos = recorder.getElapsedNanos();
    Thread.sleep(OUTAGE_DURATION);
    recorder.recordOutage(startNanos);
  }

  void cutGatewaysFromProvider() throws IOException, InterruptedException {
    var steps = new PartitionSteps(cluster, run, recorder);
    steps.cutGatewayFromProvider(drawGateway(), drawProvider());
    steps.cutAllGatewaysFromProvider(drawProvider());
  }

  void breakGatewayLink() throws IOException, InterruptedException {
    List<String> pair = listOthers(cluster.getGatewayNames(), drawGateway());
    new PartitionSteps(cluster, run, recorder)
        .breakGatewayLink(pair.subList(0, 1), pair.subList(1, 2));
    verdicts.checkHealthAndReadiness();
    verdicts.killFirstApprovedNode(listOthers(cluster.getGatewayNames(), pair));
  }

  void blockConnectionsOneWay() throws IOException, InterruptedException {
    List<String> gateway = drawGateway();
    List<String> others = listOthers(cluster.getGatewayNames(), gateway);
    var steps = new PartitionSteps(cluster, run, recorder);
    steps.blockOutgoingConnections(gateway, others);
    cluster.unblockAllTraffic();
    // Another gateway, because the first is still held down and leads no shard.
    List<String> leader = List.of(drawElement(others));
    steps.blockIncomingConnections(leader, listOthers(cluster.getGatewayNames(), leader));
  }

  void loseUncommittedEntries() throws IOException {
    String leader =
        new GatewayChecks(cluster.getClusterFile(), run.getClient(), cluster.getGatewayNames())
            .waitForLeader();
    new RaftSteps(cluster, run, recorder)
        .loseUncommittedEntries(
            leader, listOthers(cluster.getGatewayNames(), List.of(leader)), random);
  }

  void reopenDamagedLogs() throws IOException, InterruptedException {
    List<String> gateways = new ArrayList<>(cluster.getGatewayNames());
    Collections.shuffle(gateways, random);
    new RaftSteps(cluster, run, recorder)
        .reopenDamagedLogs(gateways.get(0), gateways.get(1), gateways.get(2), random);
  }

  void loseHalfOfGateways() throws IOException, InterruptedException {
    new PartitionSteps(cluster, run, recorder).loseHalfOfGateways();
  }

  void killZone() throws IOException, InterruptedException {
    List<String> others = listOthers(cluster.getGatewayNames(), Layout.LARGE_ZONE);
    var steps = new PartitionSteps(cluster, run, recorder);
    steps.waitUntilBalanced();
    cluster.killNodes(Layout.LARGE_ZONE);
    steps.checkZoneFailover(others);
  }

  /** Clients and providers still reach the zone, so that only the log prevents stale answers. */
  void isolateZone() throws IOException, InterruptedException {
    List<String> others = listOthers(cluster.getGatewayNames(), Layout.LARGE_ZONE);
    var steps = new PartitionSteps(cluster, run, recorder);
    steps.waitUntilBalanced();
    cluster.blockBothWays(Layout.LARGE_ZONE, others);
    steps.checkZoneFailover(others);
  }

  /** Splits 3 shards into 9, and kills each gateway in turn from the start of the split. */
  void splitShards() throws IOException, InterruptedException {
    var checks =
        new GatewayChecks(cluster.getClusterFile(), run.getClient(), cluster.getGatewayNames());
    checks.waitUntilBalanced();
    checks.startSplit(9);
    for (String name : cluster.getGatewayNames()) {
      Thread.sleep(random.nextLong(1000, 3000));
      cluster.killNodes(List.of(name));
      cluster.startNodes(List.of(name));
      cluster.waitUntilListening(List.of(name));
    }
    run.checkRedundancy();
    checks.waitUntilSplitFinishes();
  }

  void floodGateway() throws IOException, InterruptedException {
    List<String> gateway = drawGateway();
    ConnectionFlood.floodGateway(cluster, gateway.getFirst());
    // The restart restores the descriptor limit.
    cluster.killNodes(gateway);
  }

  void jumpClocks() throws IOException, InterruptedException {
    List<String> names = new ArrayList<>(cluster.getGatewayNames());
    names.addAll(drawElement(cluster.getNativeProviders()));
    for (String name : names) {
      cluster.getClocks().setOffset(name, Duration.ZERO);
    }
    cluster.killNodes(names);
    cluster.startNodes(names);
    run.checkService();
    for (int jump = 0; jump < 6; jump++) {
      for (String name : names) {
        Duration offset = Duration.ofMinutes(random.nextLong(-3000, 3000) >> random.nextInt(10));
        recorder.recordEvent("set the clock of " + name + " to " + offset);
        cluster.getClocks().setOffset(name, offset);
      }
      Thread.sleep(FAULT_DURATION.dividedBy(2));
    }
    run.checkService();
    cluster.killNodes(names);
  }

  void damageReplicas(DiskDamage damage) throws IOException, InterruptedException {
    List<String> names = drawReplicas();
    if (damage == DiskDamage.ROLL_BACK) {
      cluster.saveDiskImages(names);
      Thread.sleep(FAULT_DURATION);
    }
    cluster.damageDisks(names, damage, random);
  }

  /**
   * Wipes two nodes of each provider at once, during stores and flushes. The load then stops, so
   * that no store hides a loss, and the gateways restart, so that no cache or pool does.
   */
  void wipeTwoDisksOfEachProvider() throws IOException {
    List<String> names = new ArrayList<>();
    for (List<String> providerNames : cluster.getNativeProviders()) {
      names.add(drawElement(providerNames));
      names.add(drawElement(listOthers(providerNames, names)));
    }
    run.checkRedundancy();
    cluster.damageDisks(names, DiskDamage.WIPE, random);
    run.stopLoad();
    cluster.killNodes(cluster.getGatewayNames());
    cluster.startNodes(cluster.getAllNames());
    run.checkAllRecordsReadable();
    run.startLoad();
  }

  /** Wipes every disk in turn, so that the records survive only if each repair was complete. */
  void wipeEveryDiskInTurn() throws IOException {
    List<String> gateways = cluster.getGatewayNames();
    for (int index = 0; index < cluster.getNativeProviders().getFirst().size(); index++) {
      List<String> names = new ArrayList<>(List.of(gateways.get(index % gateways.size())));
      for (List<String> providerNames : cluster.getNativeProviders()) {
        names.add(providerNames.get(index));
      }
      cluster.damageDisks(names, DiskDamage.WIPE, random);
      cluster.startNodes(names);
      run.checkRedundancy();
    }
  }

  /**
   * Two gateways commit writes that the third misses. One of the two returns with an old disk while
   * the other is down. If it votes for the third, the writes are lost.
   */
  void offerElectionToOldDisk() throws IOException, InterruptedException {
    List<String> gateways = new ArrayList<>(cluster.getGatewayNames());
    Collections.shuffle(gateways, random);
    List<String> lagging = gateways.subList(0, 1);
    List<String> rolledBack = gateways.subList(1, 2);
    List<String> others = listOthers(gateways, lagging);
    cluster.saveDiskImages(rolledBack);
    cluster.blockBothWays(lagging, others);
    run.checkService();
    cluster.killNodes(others);
    cluster.damageDisks(rolledBack, DiskDamage.ROLL_BACK, random);
    cluster.unblockAllTraffic();
    cluster.startNodes(rolledBack);
    cluster.waitUntilListening(rolledBack);
    Thread.sleep(FAULT_DURATION.multipliedBy(2));
    verdicts.checkHealthAndReadiness();
  }

  void fillProviderDisks() throws IOException, InterruptedException {
    List<String> names = drawProvider();
    if (names.size() > 1) {
      cluster.fillDisks(names.subList(0, 1));
      run.checkService();
    }
    cluster.fillDisks(names);
    Thread.sleep(FAULT_DURATION);
    verdicts.checkHealthAndReadiness();
  }

  void fillGatewayDisks() throws IOException, InterruptedException {
    cluster.fillDisks(drawGateway());
    run.checkService();
    cluster.fillDisks(cluster.getGatewayNames());
    Thread.sleep(FAULT_DURATION);
  }

  /**
   * The provider loses its only copy of recent shares. Their records may give errors, never old
   * data, and must be readable again once they are overwritten.
   */
  void rollBackProvider() throws IOException, InterruptedException {
    List<String> names = drawProvider();
    cluster.saveDiskImages(names);
    Thread.sleep(FAULT_DURATION);
    cluster.damageDisks(names, DiskDamage.ROLL_BACK, random);
    cluster.startNodes(names);
    cluster.waitUntilListening(names);
    Thread.sleep(FAULT_DURATION);
    run.storeAllRecords();
  }

  void killEverything() throws IOException {
    cluster.killNodes(cluster.getAllNames());
  }

  /** Overlaps faults of every kind. Only one gateway, and one node per provider, loses data. */
  void mixFaults() throws IOException, InterruptedException {
    List<String> unreliableNames = drawReplicas();
    cluster.saveDiskImages(unreliableNames);
    for (int count = 0; count < MIXED_FAULT_COUNT; count++) {
      List<String> node =
          random.nextBoolean() ? drawGateway() : List.of(drawElement(cluster.getAllNames()));
      switch (random.nextInt(9)) {
        case 0 -> cluster.killNodes(node);
        case 1 -> cluster.pauseNodes(random.nextInt(4) == 0 ? drawProvider() : node);
        case 2 -> cluster.blockBothWays(node, drawSubset(cluster.getAllNames()));
        case 3 -> cluster.blockOneWay(node, drawSubset(cluster.getAllNames()));
        case 4 -> cluster.blockOneWay(drawSubset(cluster.getAllNames()), node);
        case 5 -> cluster.fillDisks(node);
        case 6 ->
            cluster.damageDisks(
                drawSubset(unreliableNames), drawElement(List.of(DiskDamage.values())), random);
        default -> {
          cluster.killGatewaysWithFullDisks();
          cluster.endAllFaults();
        }
      }
      Thread.sleep(random.nextLong(FAULT_DURATION.toMillis() * 3 / 4));
    }
    cluster.killGatewaysWithFullDisks();
  }

  /** Returns one gateway and one node of each native provider. */
  private List<String> drawReplicas() {
    List<String> names = new ArrayList<>(drawGateway());
    for (List<String> providerNames : cluster.getNativeProviders()) {
      names.add(drawElement(providerNames));
    }
    return names;
  }

  /** Returns a random gateway. Each is the preferred leader of one shard. */
  private List<String> drawGateway() {
    return List.of(drawElement(cluster.getGatewayNames()));
  }

  /** Returns the PostgreSQL server if there is one, so that it gets every fault of a provider. */
  private List<String> drawProvider() {
    List<String> server = cluster.getPostgresqlNames();
    return server.isEmpty() ? drawElement(cluster.getNativeProviders()) : server;
  }

  private List<String> drawSubset(List<String> names) {
    return names.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private <T> T drawElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  private static List<String> listOthers(List<String> names, List<String> excludedNames) {
    return names.stream().filter(name -> !excludedNames.contains(name)).toList();
  }
}
