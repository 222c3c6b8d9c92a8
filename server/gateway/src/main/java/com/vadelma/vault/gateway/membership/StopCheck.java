package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeSpace;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.Readiness;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether a node, a zone or a provider's machine can stop, and start again, without a
 * refused request.
 */
public final class StopCheck {
  private StopCheck() {}

  /**
   * Returns why {@code name} must not stop now; throws IllegalArgumentException if it is unknown.
   * If a zone has the name of a member or machine, both must be able to stop.
   */
  public static List<String> listObstacles(ClusterReport report, String name) {
    Optional<List<String>> memberObstacles =
        report
            .findGateway(name)
            .map(_ -> checkGateways(report, List.of(name)))
            // No request depends on a worker.
            .or(() -> report.membership().findWorker(name).map(_ -> List.of()))
            .or(() -> report.findNode(name).map(node -> checkNode(report, node, List.of(node))))
            .or(() -> checkMachine(report, name));
    Optional<List<String>> zoneObstacles =
        Optional.ofNullable(report.membership().getZoneLayout().groupGatewaysByZone().get(name))
            .map(names -> checkGateways(report, names));
    if (memberObstacles.isEmpty() && zoneObstacles.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has no member or provider machine '%s', and no such zone; 'vadelma status' lists them"
              .formatted(name));
    }
    return Stream.concat(memberObstacles.stream(), zoneObstacles.stream())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /**
   * Requires a majority of the gateways and of each group without {@code names}. Their replicas
   * need such a majority to establish their vote thresholds after the restart. The other gateways
   * must admit requests, and need no relay between them.
   */
  private static List<String> checkGateways(ClusterReport report, List<String> names) {
    var obstacles =
        new ArrayList<>(
            new QuorumCheck(report.membership(), report.gateways(), report.shards())
                .listObstacles(names));
    for (String name : names) {
      String mismatch = "gateway " + name + ": " + ClusterDocuments.PASSPHRASE_MISMATCH;
      report.warnings().stream()
          .filter(warning -> warning.startsWith(mismatch))
          .forEach(obstacles::add);
    }
    List<String> harmlessFaults = names.stream().map(Readiness::describeBrokenLink).toList();
    for (GatewayReport other : report.gateways()) {
      if (!names.contains(other.name()) && !other.drained() && other.faults() != null) {
        other.faults().stream()
            .filter(fault -> !harmlessFaults.contains(fault))
            .forEach(fault -> obstacles.add("gateway " + other.name() + ": " + fault));
      }
    }
    return obstacles;
  }

  /** Returns the obstacles for all storage nodes of {@code machine}, or empty if it has none. */
  private static Optional<List<String>> checkMachine(ClusterReport report, String machine) {
    List<StorageMember> members =
        report.membership().nodes().stream()
            .filter(node -> node.machine().equals(machine))
            .toList();
    if (members.isEmpty()) {
      return Optional.empty();
    }
    List<NodeReport> nodes =
        members.stream()
            .flatMap(member -> report.findNode(member.name()).stream())
            .filter(node -> !node.drained())
            .toList();
    var obstacles = new LinkedHashSet<String>();
    for (NodeReport node : nodes) {
      List<StorageMember> activeNodes = report.membership().listActiveNodes(node.provider());
      if (Redundancy.sharesMachines(activeNodes)
          && nodes.stream().filter(other -> other.provider() == node.provider()).count() > 1) {
        obstacles.add("provider " + node.provider() + " has fewer machines than copies");
      } else {
        obstacles.addAll(checkNode(report, node, nodes));
      }
    }
    report.membership().gateways().stream()
        .filter(
            gateway -> members.stream().anyMatch(member -> member.host().equals(gateway.host())))
        .forEach(
            gateway ->
                obstacles.add(
                    "gateway "
                        + gateway.name()
                        + " has the same host; check each node by its name"));
    return Optional.of(List.copyOf(obstacles));
  }

  /** {@code stoppingNodes} includes {@code node}. */
  private static List<String> checkNode(
      ClusterReport report, NodeReport node, List<NodeReport> stoppingNodes) {
    if (node.drained()) {
      return List.of();
    }
    var obstacles = new ArrayList<String>();
    if (report.membership().nodes().stream()
        .anyMatch(
            each -> each.name().equals(node.name()) && each.kind() == StorageKind.POSTGRESQL)) {
      obstacles.add(node.name() + " is a PostgreSQL server, and holds the only copy of its shares");
    }
    for (NodeReport peer : report.nodes()) {
      boolean isPeer = peer.provider() == node.provider() && !peer.equals(node);
      if (isPeer && !peer.inService() && !peer.drained()) {
        obstacles.add("node " + peer.name() + " of the same provider is not in service");
      } else if (isPeer && report.problems().contains(Diagnosis.describeMissingCopy(peer))) {
        obstacles.add(Diagnosis.describeMissingCopy(peer));
      }
    }
    // Allows the stop if stores are refused anyway, since a larger capacity needs a restart.
    if (obstacles.isEmpty()
        && admitsStores(report, node.provider(), List.of())
        && !admitsStores(report, node.provider(), stoppingNodes)) {
      obstacles.add(
          "provider " + node.provider() + " would keep too few nodes with space for stores");
    }
    for (ShardReport shard : report.shards()) {
      if (shard.leader() == null) {
        obstacles.add("shard " + shard.shard() + " has no leader");
      } else if (shard.repairBacklogExtents() > 0) {
        obstacles.add(
            "shard %d has %d extents to copy"
                .formatted(shard.shard(), shard.repairBacklogExtents()));
      } else if (shard.backupBacklogExtents() > 0) {
        obstacles.add(Diagnosis.describeBackupBacklog(shard));
      }
    }
    return obstacles;
  }

  /** Applies the leaders' conditions for a store to the nodes other than {@code stoppingNodes}. */
  private static boolean admitsStores(
      ClusterReport report, int provider, List<NodeReport> stoppingNodes) {
    List<StorageMember> activeNodes = report.membership().listActiveNodes(provider);
    Function<StorageMember, Optional<NodeReport>> findRemainingNode =
        member ->
            report
                .findNode(member.name())
                .filter(node -> node.inService() && !stoppingNodes.contains(node));
    var spaces = new LinkedHashMap<StorageMember, NodeSpace>();
    for (StorageMember member : PeerGroup.listEligibleNodes(activeNodes)) {
      findRemainingNode
          .apply(member)
          .map(
              node ->
                  new NodeSpace(
                      Objects.requireNonNullElse(node.usedBytes(), 0L),
                      Objects.requireNonNullElse(node.spareBytes(), 0L)))
          .ifPresent(space -> spaces.put(member, space));
    }
    Redundancy redundancy = Redundancy.forStripes(activeNodes);
    double spareRatio = NodeSpace.computeSpareRatio(spaces, redundancy);
    Predicate<StorageMember> hasSpace =
        member -> findRemainingNode.apply(member).filter(node -> !node.lowSpace()).isPresent();
    return PeerGroup.listEligibleGroups(activeNodes).stream()
            .anyMatch(group -> group.hasWriteQuorum(redundancy.width(), hasSpace))
        && report.shards().stream()
            .allMatch(
                shard -> shard.minSpareRatio() == null || spareRatio >= shard.minSpareRatio());
  }
}
