package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.protocol.Response.NodeState;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The state of a cluster whose shard 0 g0 leads, from which reports are derived. */
final class TestCluster {
  static final String EXPIRY = "2030-01-01T00:00:00Z";
  static final long USED_BYTES = 1000;

  final List<GatewayMember> gateways = new ArrayList<>();
  final List<StorageMember> nodes = new ArrayList<>();
  final Set<String> stoppedNames = new HashSet<>();

  /** The nodes that the leader reaches, and the reporting gateway does not. */
  final Set<String> cutOffNodeNames = new HashSet<>();

  final Set<String> emptyNodeNames = new HashSet<>();
  final Map<String, String> nodeVersions = new HashMap<>();
  final Map<String, Long> spareBytesByNode = new HashMap<>();
  final Map<String, List<String>> networkFaults = new HashMap<>();
  final Map<String, List<String>> admissionProblems = new HashMap<>();
  final Map<String, List<String>> keyWarnings = new HashMap<>();
  final Map<String, String> gatewayVersions = new HashMap<>();

  /** The gateways' views of shard 1, which has no leader. If empty, that shard does not exist. */
  final Map<String, GroupStatus> childGroups = new HashMap<>();

  final Map<String, Long> membershipVersions = new HashMap<>();
  List<Integer> inactiveChildren = List.of();
  List<String> nonVotingGateways = List.of();
  List<String> learnerGateways = List.of();
  List<String> nodesWithoutCopy = List.of();
  double minSpareRatio;
  Long backupPosition;
  EngineStatus engine;
  int quarantinedPages;
  List<String> raftMembers = List.of("g0", "g1", "g2");
  long followerCommitIndex = 10_000;
  long leaderMembershipVersion = 1;
  int repairBacklogExtents;
  int backupBacklogExtents;
  ShardStatus.WriteFaults writeFaults = ShardStatus.WriteFaults.NONE;
  Instant now = Instant.parse("2029-01-01T00:00:00Z");

  TestCluster() {
    for (int index = 0; index < 3; index++) {
      gateways.add(createGateway(index, false));
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        nodes.add(createNode(provider, index, false));
      }
    }
  }

  static GatewayMember createGateway(int index, boolean draining) {
    return new GatewayMember("g" + index, "g" + index, 1, 2, 3, draining);
  }

  static StorageMember createNode(int provider, int index, boolean draining) {
    return createNode(provider, index, "operator" + provider, draining);
  }

  static StorageMember createNode(int provider, int index, String operator, boolean draining) {
    String name = "p" + provider + "-n" + index;
    int id = 1 + provider + Membership.PROVIDER_COUNT * index;
    return new StorageMember(
        id, name, provider, operator, StorageKind.NATIVE, name, name, 1, draining);
  }

  /** Moves the node {@code name} to {@code machine}. */
  void setMachine(String name, String machine) {
    nodes.replaceAll(
        node ->
            node.name().equals(name)
                ? new StorageMember(
                    node.id(),
                    name,
                    node.provider(),
                    node.operator(),
                    node.kind(),
                    machine,
                    machine,
                    node.port(),
                    node.draining())
                : node);
  }

  Membership getMembership() {
    return new Membership(
        1, List.copyOf(gateways), List.copyOf(nodes), nonVotingGateways, learnerGateways);
  }

  ClusterReport createReport() {
    return createSnapshot().createReport(now, null, List.of());
  }

  ClusterSnapshot createSnapshot() {
    var statuses = new HashMap<String, GatewayStatus>();
    gateways.forEach(gateway -> statuses.put(gateway.name(), createStatus(gateway.name())));
    var probes = new HashMap<String, NodeProbe.Result>();
    nodes.forEach(
        node ->
            probes.put(
                node.name(),
                new NodeProbe.Result(
                    true,
                    EXPIRY,
                    new NodeState(
                        0,
                        false,
                        USED_BYTES,
                        getSpareBytes(node.name()),
                        nodeVersions.getOrDefault(node.name(), Release.VERSION)),
                    null)));
    statuses.keySet().removeAll(stoppedNames);
    probes.keySet().removeAll(stoppedNames);
    probes.keySet().removeAll(cutOffNodeNames);
    var snapshot =
        new ClusterSnapshot(getMembership(), childGroups.isEmpty() ? 1 : 2, 3, statuses, probes);
    snapshot.addInactiveChildren(inactiveChildren);
    snapshot.addNodesWithoutCopy(nodesWithoutCopy);
    return snapshot;
  }

  private long getSpareBytes(String name) {
    return spareBytesByNode.getOrDefault(name, USED_BYTES);
  }

  private GatewayStatus createStatus(String name) {
    boolean isLeader = name.equals("g0");
    List<NodeStatus> views =
        nodes.stream()
            .map(StorageMember::name)
            .map(
                node ->
                    new NodeStatus(
                        node,
                        !stoppedNames.contains(node),
                        getSpareBytes(node) == 0,
                        emptyNodeNames.contains(node) ? 0 : 5))
            .toList();
    var leader =
        new LeaderStatus(
            null,
            List.of(),
            0,
            repairBacklogExtents,
            backupBacklogExtents,
            views,
            writeFaults,
            minSpareRatio,
            backupPosition,
            engine);
    long index = isLeader ? 10_000 : followerCommitIndex;
    Role role = isLeader ? Role.LEADER : Role.FOLLOWER;
    return new GatewayStatus(
        name,
        gatewayVersions.getOrDefault(name, Release.VERSION),
        List.of(),
        admissionProblems.getOrDefault(name, List.of()),
        networkFaults.getOrDefault(name, List.of()),
        keyWarnings.getOrDefault(name, List.of()),
        EXPIRY,
        1,
        membershipVersions.getOrDefault(name, leaderMembershipVersion),
        1,
        List.of(1),
        "",
        List.of(
            new ShardStatus(
                0,
                0,
                0,
                0,
                quarantinedPages,
                1,
                ShardStatus.ExtentCounts.NONE,
                null,
                isLeader ? leader : null)),
        Stream.concat(
                Stream.of(new GroupStatus(0, role, 1, index, index, "g0", raftMembers, "")),
                Stream.ofNullable(childGroups.get(name)))
            .toList());
  }
}
