package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.routing.PeerCaller;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every member for its state. One inspection runs at a time, and callers that waited for it
 * share the next one, so a report is never older than its request. Thread-safe.
 */
final class ClusterInspector {
  private static final int TIMEOUT_SECONDS = 3;

  private final GatewayConfig config;
  private final Supplier<Membership> membershipSource;
  private final PeerCaller caller;
  private final NodeProbe probe;
  private @Nullable ClusterReport lastReport;
  private long lastStartNanos;

  ClusterInspector(
      GatewayConfig config, Supplier<Membership> membership, PeerCaller caller, NodeProbe probe) {
    this.config = config;
    this.membershipSource = membership;
    this.caller = caller;
    this.probe = probe;
  }

  ClusterReport inspectCluster() {
    long requestNanos = System.nanoTime();
    synchronized (this) {
      if (lastReport == null || lastStartNanos - requestNanos < 0) {
        long startNanos = System.nanoTime();
        lastReport = collectReport();
        lastStartNanos = startNanos;
      }
      return lastReport;
    }
  }

  private ClusterReport collectReport() {
    Membership membership = membershipSource.get();
    var statusCalls = new HashMap<String, CompletableFuture<Optional<GatewayStatus>>>();
    for (Membership.GatewayMember gateway : membership.gateways()) {
      var call = caller.callGateway(gateway.name(), GatewayStatus.FETCH, true);
      statusCalls.put(gateway.name(), limitCall(call.thenApply(Optional::of)));
    }
    var probeCalls = new HashMap<String, CompletableFuture<Optional<NodeProbe.Result>>>();
    for (Membership.StorageMember node : membership.nodes()) {
      var call =
          CompletableFuture.supplyAsync(() -> probe.probeNode(node), Thread::startVirtualThread);
      probeCalls.put(node.name(), limitCall(call.thenApply(Optional::of)));
    }
    return new ClusterSnapshot(
            membership,
            config.shardCount(),
            config.replicaCount(),
            awaitAnswers(statusCalls),
            awaitAnswers(probeCalls))
        .createReport(Instant.now());
  }

  private static <T> CompletableFuture<Optional<T>> limitCall(CompletableFuture<Optional<T>> call) {
    return call.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(_ -> Optional.empty());
  }

  private static <T> Map<String, T> awaitAnswers(
      Map<String, CompletableFuture<Optional<T>>> calls) {
    var answers = new HashMap<String, T>();
    calls.forEach((name, call) -> call.join().ifPresent(answer -> answers.put(name, answer)));
    return answers;
  }
}
