package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.access.IdPrefixes;
import com.vadelma.vault.gateway.documents.DocumentCopyCheck;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.endpoints.WorkerStatus;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every member for its state. One inspection runs at a time, and callers that waited for it
 * share the next one, so a report is never older than its request. Thread-safe.
 */
final class ClusterInspector {

  private final GatewayConfig config;
  private final Supplier<Membership> membershipSource;
  private final Supplier<Credentials> credentialsSource;
  private final ShardSplitter splitter;
  private final PeerCaller caller;
  private final NodeProbe probe;
  private final ErasureTracker erasureTracker;
  private volatile @Nullable ClusterReport lastReport;
  private volatile Optional<ErasureTracker.Observation> lastObservation = Optional.empty();
  private volatile List<Integer> lastRetainingShards = List.of();
  private final Map<String, String> expiriesByNode = new ConcurrentHashMap<>();

  // The last result of inspectCluster, and when that inspection started.
  private @Nullable ClusterReport sharedReport;
  private long lastStartNanos;

  ClusterInspector(
      GatewayConfig config,
      Supplier<Membership> membership,
      Supplier<Credentials> credentialsSource,
      ShardSplitter splitter,
      PeerCaller caller,
      NodeProbe probe,
      ErasureProbe erasureProbe) {
    this.config = config;
    this.membershipSource = membership;
    this.credentialsSource = credentialsSource;
    this.splitter = splitter;
    this.caller = caller;
    this.probe = probe;
    erasureTracker =
        new ErasureTracker(
            config.dataDirectory().resolve(DataDirectory.ERASURE_FILE),
            config.shardSettings().erasureDeadlineSeconds(),
            erasureProbe,
            System.currentTimeMillis());
  }

  Optional<ClusterReport> getLastReport() {
    return Optional.ofNullable(lastReport);
  }

  ClusterReport inspectCluster() {
    long requestNanos = System.nanoTime();
    synchronized (this) {
      if (sharedReport == null || lastStartNanos - requestNanos < 0) {
        long startNanos = System.nanoTime();
        sharedReport = collectReport(probe::probeNodes);
        sharedReport.nodes().forEach(node -> recordExpiry(node.name(), node.certificateExpiry()));
        lastReport = sharedReport;
        lastStartNanos = startNanos;
      }
      return sharedReport;
    }
  }

  /** Replaces the last report without a handshake, with the certificates that are known. */
  synchronized void refreshLastReport() {
    lastReport =
        collectReport(
            nodes -> {
              var calls = new HashMap<String, CompletableFuture<Optional<NodeProbe.Result>>>();
              for (Membership.StorageMember node : nodes) {
                calls.put(
                    node.name(),
                    probe
                        .probeConnection(node, expiriesByNode.get(node.name()))
                        .thenApply(Optional::of));
              }
              return awaitAnswers(calls);
            });
  }

  /**
   * Asks the storage members what they have erased. Only the monitor's thread calls it, without the
   * lock, so that no report waits for a listing.
   */
  void advanceErasureTime() {
    lastObservation.ifPresentOrElse(
        erasureTracker::addObservation, () -> erasureTracker.onOutage(lastRetainingShards));
  }

  /**
   * Reads the nodes' certificates in turn, spread over {@code duration}. Simultaneous handshakes
   * with all nodes take enough CPU time to delay clients.
   */
  void refreshCertificates(Duration duration) throws InterruptedException {
    List<Membership.StorageMember> nodes = membershipSource.get().nodes();
    for (Membership.StorageMember node : nodes) {
      var _ =
          NodeProbe.startProbe(() -> probe.probeNode(node))
              .thenAccept(result -> recordExpiry(node.name(), result.certificateExpiry()));
      Thread.sleep(duration.dividedBy(nodes.size()));
    }
  }

  private void recordExpiry(String nodeName, @Nullable String expiry) {
    if (expiry != null) {
      expiriesByNode.put(nodeName, expiry);
    }
  }

  private ClusterReport collectReport(
      Function<List<Membership.StorageMember>, Map<String, NodeProbe.Result>> probeNodes) {
    Instant start = Instant.now();
    Membership membership = membershipSource.get();
    var statusCalls = new HashMap<String, CompletableFuture<Optional<GatewayStatus>>>();
    var gatewayProbes = new HashMap<String, CompletableFuture<Optional<NodeProbe.Result>>>();
    var unmappedCalls = new HashMap<String, CompletableFuture<Optional<int[]>>>();
    for (Membership.GatewayMember gateway : membership.gateways()) {
      unmappedCalls.put(
          gateway.name(),
          limitCall(
              caller
                  .callGateway(gateway.name(), GatewayStatus.LIST_UNMAPPED_SHARDS, true)
                  .thenApply(Optional::of)));
      var call = caller.callGateway(gateway.name(), GatewayStatus.FETCH, true);
      statusCalls.put(gateway.name(), limitCall(call.thenApply(Optional::of)));
      // The certificate of a gateway that does not answer may give the cause.
      gatewayProbes.put(
          gateway.name(),
          limitCall(
              call.thenApply(_ -> NodeProbe.Result.SILENT)
                  .exceptionallyCompose(
                      _ -> NodeProbe.startProbe(() -> probe.probeGateway(gateway)))
                  .thenApply(Optional::of)));
    }
    var workerCalls = new HashMap<String, CompletableFuture<Optional<WorkerStatus>>>();
    for (Membership.WorkerMember worker : membership.workers()) {
      var call = caller.callGateway(worker.name(), WorkerStatus.FETCH, true);
      workerCalls.put(worker.name(), limitCall(call.thenApply(Optional::of)));
    }
    CompletableFuture<Optional<String[]>> copyCheck =
        limitCall(
            caller
                .callGateway(config.name(), DocumentCopyCheck.LIST_NODES_WITHOUT_COPY, true)
                .thenApply(Optional::of));
    var probes = new HashMap<>(probeNodes.apply(membership.nodes()));
    probes.putAll(awaitAnswers(gatewayProbes));
    ShardMap map = splitter.getShardMap();
    CompletableFuture<List<Integer>> inactiveChildren = splitter.fetchInactiveChildren(map);
    List<String> splitSteps = splitter.listRemainingSteps(map);
    Map<String, GatewayStatus> statuses = awaitAnswers(statusCalls);
    // Another gateway may have a newer shard map.
    int mappedShardCount =
        statuses.values().stream()
            .mapToInt(GatewayStatus::shardCount)
            .reduce(map.countShards(), Math::max);
    // A shard that every map lacks has no leader, so nothing counts as healthy, drained or erased.
    int shardCount =
        awaitAnswers(unmappedCalls).values().stream()
            .flatMapToInt(Arrays::stream)
            .map(shard -> shard + 1)
            .reduce(mappedShardCount, Math::max);
    if (shardCount > mappedShardCount) {
      splitSteps =
          List.of(
              "shards.json lacks the shards from %d on; copy it from a recovery copy to each gateway's bundle and restart, or run 'vadelma recover --replace-state'"
                  .formatted(mappedShardCount));
    } else if (shardCount > map.countShards()) {
      splitSteps = List.of("this gateway lacks the new shard map");
    }
    var snapshot =
        new ClusterSnapshot(membership, shardCount, config.replicaCount(), statuses, probes);
    copyCheck.join().map(List::of).ifPresent(snapshot::addNodesWithoutCopy);
    snapshot.addWorkers(awaitAnswers(workerCalls));
    snapshot.addInactiveChildren(inactiveChildren.join());
    Instant end = Instant.now();
    // During a split, a deleted record may still have a live copy in another shard.
    boolean isSettled = shardCount == map.settledShardCount();
    lastObservation = snapshot.createObservation(start).filter(_ -> isSettled);
    lastRetainingShards = isSettled ? snapshot.listShardsWithMovedRecords() : List.of();
    erasureTracker.describeLateErasure(end).ifPresent(snapshot::addWarning);
    IdPrefixes.describeUnsafeCredentials(credentialsSource.get()).ifPresent(snapshot::addWarning);
    return snapshot.createReport(end, erasureTracker.getErasedBefore(), splitSteps);
  }

  private static <T> CompletableFuture<Optional<T>> limitCall(CompletableFuture<Optional<T>> call) {
    return call.orTimeout(NodeProbe.TOTAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  private static <T> Map<String, T> awaitAnswers(
      Map<String, CompletableFuture<Optional<T>>> calls) {
    var answers = new HashMap<String, T>();
    calls.forEach((name, call) -> call.join().ifPresent(answer -> answers.put(name, answer)));
    return answers;
  }
}
