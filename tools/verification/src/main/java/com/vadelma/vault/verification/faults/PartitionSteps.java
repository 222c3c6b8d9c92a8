package com.vadelma.vault.verification.faults;

import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.HistoryRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The scripts of the scenarios in which service must continue through a partial partition. Beside
 * the history check, they limit failed calls, changes of leader and failed readiness checks.
 */
final class PartitionSteps {
  /** Calls that start within this time of a fault may fail. */
  private static final Duration FAILOVER_TIME = Duration.ofSeconds(3);

  /** Together with {@link #FAILOVER_TIME}, longer than {@link #REVOCATION_TIME}. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(5);

  private static final Duration ZONE_FAILOVER_TIME = Duration.ofSeconds(5);
  private static final Duration REVOCATION_TIME = Duration.ofSeconds(5);

  private final FaultyCluster cluster;
  private final RecordedRun run;
  private final HistoryRecorder recorder;
  private final GatewayChecks checks;

  PartitionSteps(FaultyCluster cluster, RecordedRun run, HistoryRecorder recorder) {
    this.cluster = cluster;
    this.run = run;
    this.recorder = recorder;
    checks =
        new GatewayChecks(cluster.getClusterFile(), run.getClient(), cluster.getGatewayNames());
  }

  /** The link between {@code gateway} and {@code provider} fails, returns and fails again. */
  void cutGatewayFromProvider(List<String> gateway, List<String> provider)
      throws IOException, InterruptedException {
    checks.waitUntilBalanced();
    cluster.blockBothWays(gateway, provider);
    checks.checkReadiness(cluster.getGatewayNames(), FAILOVER_TIME);
    checkService(cluster.getGatewayNames(), _ -> true);

    Map<Integer, Long> terms = checks.fetchTerms();
    long startNanos = recorder.getElapsedNanos();
    cluster.unblockAllTraffic();
    checks.checkReadiness(cluster.getGatewayNames(), OBSERVATION_TIME);
    cluster.blockBothWays(gateway, provider);
    checks.checkReadiness(cluster.getGatewayNames(), FAILOVER_TIME);
    run.checkFailureRate(startNanos, _ -> true);
    checks.checkTermsEqual(terms);

    cluster.unblockAllTraffic();
    checks.waitUntilBalanced();
  }

  /** No gateway is a better leader than another, neither during the outage nor at its end. */
  void cutAllGatewaysFromProvider(List<String> provider) throws IOException, InterruptedException {
    checks.waitUntilBalanced();
    Map<Integer, Long> terms = checks.fetchTerms();
    cluster.blockBothWays(cluster.getGatewayNames(), provider);
    Thread.sleep(FAILOVER_TIME);
    cluster.unblockAllTraffic();
    Thread.sleep(FAILOVER_TIME);
    checkService(cluster.getGatewayNames(), _ -> true);
    checks.checkTermsEqual(terms);
  }

  /** Each of the two gateways leads a shard, and both still reach the third. */
  void breakGatewayLink(List<String> first, List<String> second)
      throws IOException, InterruptedException {
    checks.waitUntilBalanced();
    Map<Integer, Long> terms = checks.fetchTerms();
    String token = checks.issueToken(first.getFirst());
    cluster.blockBothWays(first, second);
    checks.checkReadiness(cluster.getGatewayNames(), FAILOVER_TIME);
    checkService(cluster.getGatewayNames(), _ -> true);
    checks.checkTermsEqual(terms);
    checks.checkRevocation(token, first.getFirst(), REVOCATION_TIME);
  }

  /** {@code gateway} loses its shard, and must not get it back while it can open no connection. */
  void blockOutgoingConnections(List<String> gateway, List<String> others)
      throws IOException, InterruptedException {
    checks.waitUntilBalanced();
    cluster.blockConnections(gateway, others);
    new VerdictChecker(cluster, run)
        .waitForService(others, "SERVICE_CONTINUES: while " + gateway + " opens no connections");
    Map<Integer, Long> terms = checks.fetchTerms();
    checks.checkReadiness(others, OBSERVATION_TIME);
    checks.checkTermsEqual(terms);
  }

  /** {@code gateway} still sends heartbeats, but must give up the shards that it leads. */
  void blockIncomingConnections(List<String> gateway, List<String> others) throws IOException {
    cluster.blockConnections(others, gateway);
    new VerdictChecker(cluster, run)
        .waitForService(others, "SERVICE_CONTINUES: while " + gateway + " accepts no connections");
  }

  /** Of four gateways, one misses a revocation. Then two are killed. */
  void loseHalfOfGateways() throws IOException, InterruptedException {
    List<String> names = cluster.getGatewayNames();
    checks.waitUntilBalanced();
    String token = checks.issueToken(names.getFirst());
    cluster.blockBothWays(names.subList(3, 4), names.subList(0, 3));
    checks.checkRevocation(token, names.getFirst(), REVOCATION_TIME);
    cluster.unblockAllTraffic();
    checks.waitUntilBalanced();

    List<String> survivors = names.subList(2, 4);
    Set<Integer> shards = checks.findShardsWithMajority(survivors);
    Set<String> recordIds = run.selectRecordIds(shards);
    cluster.killNodes(names.subList(0, 2));
    // Each shard that survives may need an election, so readiness may fail at first.
    Thread.sleep(FAILOVER_TIME);
    checkService(
        survivors,
        call ->
            recordIds.contains(call.invocation().recordId())
                && survivors.contains(RecordingClient.getGatewayName(call)));
    new VerdictChecker(cluster, run).checkHealthAndReadiness();
  }

  void waitUntilBalanced() throws IOException {
    checks.waitUntilBalanced();
  }

  /** Call when all gateways but {@code survivors} have just been lost. */
  void checkZoneFailover(List<String> survivors) throws IOException, InterruptedException {
    Thread.sleep(ZONE_FAILOVER_TIME);
    checkService(survivors, call -> survivors.contains(RecordingClient.getGatewayName(call)));
    checks.checkCredentialsCanChange(survivors.getFirst());
    new VerdictChecker(cluster, run).checkHealthAndReadiness();
  }

  private void checkService(List<String> readyGateways, Predicate<Call> isSelected)
      throws InterruptedException {
    long startNanos = recorder.getElapsedNanos();
    checks.checkReadiness(readyGateways, OBSERVATION_TIME);
    run.checkFailureRate(startNanos, isSelected);
  }
}
