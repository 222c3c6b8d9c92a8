package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.common.Release;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.RouterStatus;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether this gateway is worth sending requests to, and names what is missing.
 * Thread-safe.
 *
 * @param routers one for each event loop
 * @param unreachableProviders those of which this gateway reaches too few nodes to lead a shard
 * @param writeFaults those of the shards that this gateway leads
 */
public record Readiness(
    List<Router> routers,
    ClusterDocuments documents,
    AuditLog auditLog,
    Supplier<List<Integer>> unreachableProviders,
    Supplier<ShardStatus.WriteFaults> writeFaults,
    BooleanSupplier draining) {

  /**
   * Returns whether this gateway admits requests and some shard accepts them. A shard's outage is
   * the same at every gateway, so failing for it would make a load balancer drop the other shards
   * too.
   */
  public boolean isReady() {
    return listGatewayProblems().isEmpty()
        && streamStatuses().allMatch(status -> status.isAnyShardServed(countShards()));
  }

  /**
   * Returns the number of shards whose operations this gateway would refuse now. The children of a
   * split that has not started have no records, and so no operations.
   */
  public long countUnavailableShards() {
    return IntStream.range(0, documents.getShardMap().get().startedShardCount())
        .filter(shard -> !streamStatuses().allMatch(status -> status.acceptsOperations(shard)))
        .count();
  }

  /**
   * Returns why some request to this gateway would be refused or held now, and which gateways an
   * unfinished upgrade excludes.
   */
  List<String> listProblems() {
    List<String> problems = listGatewayProblems();
    documents.listWriteFailures().stream()
        .filter(failure -> !problems.contains(failure))
        .forEach(problems::add);
    streamStatuses()
        .flatMap(status -> status.incompatibleGateways().stream())
        .distinct()
        .forEach(
            gateway ->
                problems.add(
                    "gateway %s runs a release that is incompatible with %s, so upgrade all gateways to the same one"
                        .formatted(gateway, Release.VERSION)));
    for (int index = 0; index < countShards(); index++) {
      int shard = index;
      streamStatuses()
          .map(status -> status.describeProblem(shard))
          .filter(problem -> !problem.isEmpty())
          .findFirst()
          .ifPresent(problem -> problems.add("shard " + shard + ": " + problem));
    }
    ShardStatus.WriteFaults faults = writeFaults.get();
    faults
        .providers()
        .forEach(
            provider ->
                problems.add(
                    "provider "
                        + provider
                        + " cannot take writes, so stores and deletes are refused"));
    faults
        .nodes()
        .forEach(
            node ->
                problems.add(
                    "node "
                        + node
                        + " cannot take writes, so check its disk and its release, or its"
                        + " PostgreSQL standbys; the gateway's log has the cause"));
    if (faults.backupBlocked()) {
      problems.add("a shard's full backups fail, so its stores and deletes are refused");
    }
    if (faults.roundsStalled()) {
      problems.add("a shard's jobs or reads are stalled, so it serves only cached records");
    }
    return problems;
  }

  /** Returns the network faults that relaying or a transfer of leadership hides from clients. */
  public List<String> listNetworkFaults() {
    return Stream.concat(
            unreachableProviders.get().stream()
                .map(provider -> "it reaches too few nodes of provider " + provider),
            streamStatuses()
                .flatMap(status -> status.relayedGateways().stream())
                .distinct()
                .map(Readiness::describeBrokenLink))
        .toList();
  }

  /** Returns the network fault of a gateway that has no direct link to {@code peer}. */
  public static String describeBrokenLink(String peer) {
    return "it reaches gateway " + peer + " only through another one";
  }

  List<String> listGatewayProblems() {
    var problems = new ArrayList<String>();
    if (draining.getAsBoolean()) {
      problems.add("the gateway is shutting down");
    }
    if (!auditLog.isAvailable()) {
      problems.add("the audit log is not writable");
    }
    if (!documents.isCurrent()) {
      problems.add(
          documents.listWriteFailures().stream()
              .findFirst()
              .orElse("too few gateways are reachable to confirm its credentials"));
    }
    return problems;
  }

  private int countShards() {
    return documents.getShardMap().get().countShards();
  }

  private Stream<RouterStatus> streamStatuses() {
    return routers.stream().map(Router::getStatus);
  }
}
