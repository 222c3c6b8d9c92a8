package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.protocol.Response.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Checks changes of the membership against {@code report} and probes of the added members. */
record ChangeCheck(ClusterReport report, NodeProbe probe, GatewayConfig config) {
  /**
   * Returns why {@code steps}, which lead from the report's membership to {@code target}, are
   * refused.
   */
  List<String> listObstacles(List<MembershipChange> steps, Membership target) {
    // A malformed step is refused before any of its addresses is probed.
    List<String> obstacles = MembershipChange.listPlanObstacles(steps, config.replicaCount());
    if (!obstacles.isEmpty()) {
      return obstacles;
    }
    var whole = new MembershipChange(report.membership(), target);
    var addedPeers = new ArrayList<>(whole.listAddedGateways());
    whole.listAddedWorkers().forEach(worker -> addedPeers.add(worker.toPeer()));
    for (GatewayMember gateway : addedPeers) {
      OptionalInt port = probe.findClosedPort(gateway);
      if (port.isPresent()) {
        return List.of(
            describeUnreachable(gateway.name(), NodeProbe.Result.SILENT)
                + ", and open its port %d to the other gateways".formatted(port.getAsInt()));
      }
    }
    var nodes = new ArrayList<>(report.nodes());
    for (StorageMember node : whole.listAddedNodes()) {
      NodeProbe.Result result = probe.probeNode(node);
      if (!result.reachable()) {
        return List.of(describeUnreachable(node.name(), result));
      }
      nodes.add(describeAddedNode(node, result));
    }
    ClusterReport expected = report.withNodes(nodes);
    return steps.stream()
        .map(step -> step.listObstacles(expected, config.replicaCount()))
        .filter(each -> !each.isEmpty())
        .findFirst()
        .orElseGet(
            () ->
                new SpaceCheck(expected)
                    .listPostgresqlObstacles(target, config::readPostgresqlConnection));
  }

  /** Returns the report that {@code node} is expected to have after its addition. */
  private static NodeReport describeAddedNode(StorageMember node, NodeProbe.Result result) {
    NodeState state = node.kind() == StorageKind.NATIVE ? result.state() : null;
    return new NodeReport(
        node.name(),
        result.getVersion(),
        node.provider(),
        true,
        true,
        false,
        false,
        false,
        0,
        result.certificateExpiry(),
        state != null ? state.usedBytes() : null,
        state != null ? state.spareBytes() : null);
  }

  private static String describeUnreachable(String name, NodeProbe.Result result) {
    return "the new member %s does not answer%s; start it first"
        .formatted(name, result.formatFailure());
  }
}
