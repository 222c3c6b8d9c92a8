package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.Placement;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.endpoints.WorkerStatus;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ProviderReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import com.vadelma.vault.gateway.membership.ClusterReport.WorkerReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ZoneReport;
import com.vadelma.vault.protocol.Response.NodeState;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the gateways' own views into one {@link ClusterReport}. */
final class ClusterSnapshot {
  /**
   * The log entries by which an up-to-date member may lag. The statuses are not simultaneous, and a
   * busy shard commits hundreds a second.
   */
  private static final int MAX_COMMIT_LAG = 500;

  private final Membership membership;
  private final int replicaCount;
  private final Map<String, GatewayStatus> statuses;
  private final Map<String, NodeProbe.Result> probes;
  private final List<Optional<Leader>> leadersByShard;
  private final List<String> addedWarnings = new ArrayList<>();
  private final List<WorkerReport> workers = new ArrayList<>();
  private final List<String> nodesWithoutCopy = new ArrayList<>();
  private final List<Integer> inactiveChildren = new ArrayList<>();

  private record Leader(
      GatewayStatus gateway, GroupStatus group, ShardStatus shard, LeaderStatus status) {}

  /** {@code statuses} and {@code probes} hold, by name, the members that answered. */
  ClusterSnapshot(
      Membership membership,
      int shardCount,
      int replicaCount,
      Map<String, GatewayStatus> statuses,
      Map<String, NodeProbe.Result> probes) {
    this.membership = membership;
    this.replicaCount = replicaCount;
    this.statuses = statuses;
    this.probes = probes;
    leadersByShard = IntStream.range(0, shardCount).mapToObj(this::findLeader).toList();
  }

  ClusterReport createReport(Instant now, @Nullable Instant erasedBefore, List<String> splitSteps) {
    List<ShardReport> shards =
        IntStream.range(0, leadersByShard.size()).mapToObj(this::describeShard).toList();
    var gateways =
        membership.gateways().stream().map(each -> describeGateway(each, shards)).toList();
    var providers =
        IntStream.range(0, Membership.PROVIDER_COUNT).mapToObj(this::describeProvider).toList();
    var nodes = membership.nodes().stream().map(this::describeNode).toList();
    var diagnosis = new Diagnosis(now, replicaCount);
    gateways.forEach(
        gateway ->
            diagnosis.checkGateway(
                gateway, statuses.get(gateway.name()), getProbe(gateway.name())));
    workers.forEach(diagnosis::checkWorker);
    diagnosis.checkGatewayQuorum(statuses.values(), membership);
    diagnosis.checkOwnCertificate(nodes.stream().map(node -> getProbe(node.name())).toList());
    providers.forEach(diagnosis::checkProvider);
    diagnosis.checkMachines(membership);
    boolean hasLeader = streamLeaders().findAny().isPresent();
    nodes.forEach(node -> diagnosis.checkNode(node, getProbe(node.name()), hasLeader));
    nodes.stream()
        .filter(node -> !node.drained() && nodesWithoutCopy.contains(node.name()))
        .forEach(diagnosis::addMissingCopy);
    shards.forEach(shard -> diagnosis.checkShard(shard, inactiveChildren.contains(shard.shard())));
    diagnosis.checkZones(membership, shards);
    streamLeaders()
        .filter(leader -> leader.status().writeFaults().backupBlocked())
        .forEach(leader -> diagnosis.addBlockedBackup(leader.shard().shard()));
    streamLeaders()
        .filter(leader -> leader.status().writeFaults().roundsStalled())
        .map(leader -> leader.shard().shard())
        .forEach(shard -> diagnosis.addStalledRounds(shard, inactiveChildren.contains(shard)));
    List<ZoneReport> zones = describeZones(new QuorumCheck(membership, gateways, shards));
    return new ClusterReport(
        diagnosis.getHealth(),
        diagnosis.isRedundancyComplete(),
        membership.getZoneLayout().hasZones() && zones.stream().allMatch(ZoneReport::survivesLoss),
        diagnosis.getProblems(),
        Stream.concat(diagnosis.getWarnings().stream(), addedWarnings.stream()).toList(),
        erasedBefore == null ? null : erasedBefore.toString(),
        zones,
        gateways,
        shards,
        providers,
        nodes,
        membership,
        splitSteps,
        workers);
  }

  /** {@code workerStatuses} holds, by name, the workers that answered. */
  void addWorkers(Map<String, WorkerStatus> workerStatuses) {
    for (Membership.WorkerMember member : membership.workers()) {
      WorkerStatus status = workerStatuses.get(member.name());
      boolean isDrained = member.draining() && (status == null || status.runningJobCount() == 0);
      workers.add(
          new WorkerReport(member.name(), status != null, member.draining(), isDrained, status));
    }
  }

  /** Adds the names of nodes that lack their copy of a document. */
  void addNodesWithoutCopy(List<String> names) {
    nodesWithoutCopy.addAll(names);
  }

  /** Adds the children of a split that their parents are known not to have activated. */
  void addInactiveChildren(List<Integer> shards) {
    inactiveChildren.addAll(shards);
  }

  /** Adds a warning that no member's status gives to the report. */
  void addWarning(String warning) {
    addedWarnings.add(warning);
  }

  /** Returns empty unless every shard serves. */
  Optional<ErasureTracker.Observation> createObservation(Instant start) {
    var ranges = new ArrayList<ExtentRange>();
    var backupPositions = new ArrayList<Long>();
    for (Leader leader : streamLeaders().toList()) {
      ExtentRange range = leader.shard().extentRange();
      Long backupPosition = leader.status().backupPosition();
      if (leader.status().servesFetches() && range != null && backupPosition != null) {
        ranges.add(range);
        backupPositions.add(backupPosition);
      }
    }
    return ranges.size() < leadersByShard.size()
        ? Optional.empty()
        : Optional.of(
            new ErasureTracker.Observation(
                start.toEpochMilli(), ranges, backupPositions, membership.nodes()));
  }

  /** Returns the serving shards that have not proven that they dropped all moved records. */
  List<Integer> listShardsWithMovedRecords() {
    return streamLeaders()
        .filter(leader -> leader.status().servesFetches())
        .filter(leader -> leader.status().backupPosition() != null)
        .filter(leader -> leader.shard().extentRange() == null)
        .map(leader -> leader.shard().shard())
        .toList();
  }

  private Optional<Leader> findLeader(int shard) {
    return statuses.values().stream()
        .flatMap(gateway -> findLeadership(gateway, shard).stream())
        .max(Comparator.comparingLong(leader -> leader.group().term()));
  }

  private static Optional<Leader> findLeadership(GatewayStatus gateway, int shard) {
    Optional<GroupStatus> group = findGroup(gateway, shard).filter(it -> it.role() == Role.LEADER);
    for (ShardStatus status : gateway.shards()) {
      if (status.shard() == shard && status.leader() != null && group.isPresent()) {
        return Optional.of(new Leader(gateway, group.get(), status, status.leader()));
      }
    }
    return Optional.empty();
  }

  private static Optional<GroupStatus> findGroup(GatewayStatus gateway, int shard) {
    return gateway.raft().stream().filter(group -> group.shard() == shard).findFirst();
  }

  private NodeProbe.Result getProbe(String name) {
    return probes.getOrDefault(name, NodeProbe.Result.SILENT);
  }

  private Stream<Leader> streamLeaders() {
    return leadersByShard.stream().flatMap(Optional::stream);
  }

  /**
   * Returns whether every shard has a leader with a quorum and this membership. Only then will a
   * member that no shard uses stay unused.
   */
  private boolean areAllLeadersCurrent() {
    return IntStream.range(0, leadersByShard.size()).allMatch(this::isLeaderCurrent);
  }

  private boolean isLeaderCurrent(int shard) {
    return leadersByShard
        .get(shard)
        .filter(leader -> leader.gateway().membershipVersion() == membership.version())
        .filter(leader -> leader.status().refusalCause() != RefusalCause.NO_QUORUM)
        .isPresent();
  }

  /**
   * Returns whether {@code shard} is an inactive child whose group has yet to start, and will start
   * without {@code gatewayName}. A new group waits for every undrained gateway, so the drain of a
   * lost one cannot wait for that group.
   */
  private boolean willStartWithout(ShardReport shard, String gatewayName) {
    long silentCount =
        membership.listUndrainedNames().stream()
            .filter(name -> !statuses.containsKey(name))
            .count();
    return inactiveChildren.contains(shard.shard())
        && shard.leader() == null
        && statuses.keySet().containsAll(shard.members())
        // A majority of replicas among the silent gateways could run the group unobserved.
        && 2 * silentCount <= replicaCount
        && statuses.values().stream()
            .allMatch(status -> status.membershipVersion() == membership.version())
        && statuses.values().stream()
            .flatMap(status -> findGroup(status, shard.shard()).stream())
            .allMatch(group -> group.lastIndex() < 0 && !group.members().contains(gatewayName));
  }

  private ShardReport describeShard(int shard) {
    List<String> desired =
        Placement.selectMembers(membership, shard, leadersByShard.size(), replicaCount);
    Leader leader = leadersByShard.get(shard).orElse(null);
    if (leader == null) {
      return new ShardReport(
          shard,
          null,
          RefusalCause.NOT_LEADER,
          desired,
          List.of(),
          false,
          0,
          0,
          0,
          0,
          0,
          0,
          null,
          null);
    }
    List<String> members = leader.group().members().stream().sorted().toList();
    return new ShardReport(
        shard,
        leader.gateway().name(),
        leader.status().refusalCause(),
        members,
        members.stream().filter(member -> isCurrent(member, leader.group())).toList(),
        members.equals(desired.stream().sorted().toList())
            && desired.getFirst().equals(leader.gateway().name()),
        leader.shard().recordCount(),
        leader.shard().liveBytes(),
        leader.status().repairBacklogExtents(),
        leader.status().backupBacklogExtents(),
        leader.shard().quarantinedPages(),
        leader.shard().extents().striped(),
        leader.status().minSpareRatio(),
        leader.status().engine());
  }

  private boolean isCurrent(String member, GroupStatus leader) {
    return Optional.ofNullable(statuses.get(member))
        .flatMap(gateway -> findGroup(gateway, leader.shard()))
        .filter(group -> group.role() != Role.WAITING && group.leader() != null)
        .filter(group -> group.term() == leader.term())
        .filter(group -> group.commitIndex() >= leader.commitIndex() - MAX_COMMIT_LAG)
        .isPresent();
  }

  private GatewayReport describeGateway(GatewayMember member, List<ShardReport> shards) {
    String name = member.name();
    GatewayStatus status = statuses.get(name);
    int hostedCount = (int) shards.stream().filter(shard -> shard.members().contains(name)).count();
    boolean areSuccessorsCurrent =
        shards.stream()
            .filter(shard -> !willStartWithout(shard, name))
            .allMatch(
                shard ->
                    isLeaderCurrent(shard.shard())
                        && shard.currentMembers().size() >= replicaCount);
    boolean haveReplicasMoved = member.draining() && hostedCount == 0 && areSuccessorsCurrent;
    return new GatewayReport(
        name,
        status == null ? null : status.version(),
        status != null,
        member.draining(),
        haveReplicasMoved,
        haveReplicasMoved && !membership.isUndrained(name),
        hostedCount,
        (int) shards.stream().filter(shard -> name.equals(shard.leader())).count(),
        status == null ? null : status.certificateExpiry(),
        status == null ? List.of() : status.listFaults());
  }

  private List<ZoneReport> describeZones(QuorumCheck check) {
    return membership.getZoneLayout().groupGatewaysByZone().entrySet().stream()
        .map(
            zone ->
                new ZoneReport(
                    zone.getKey(), zone.getValue(), check.listObstacles(zone.getValue()).isEmpty()))
        .toList();
  }

  private ProviderReport describeProvider(int provider) {
    boolean hasReachableNode =
        membership.nodes().stream()
            .anyMatch(node -> node.provider() == provider && getProbe(node.name()).reachable());
    return new ProviderReport(
        provider,
        hasReachableNode
            && streamLeaders()
                .noneMatch(leader -> leader.status().unreachableProviders().contains(provider)),
        Redundancy.forStripes(membership.listActiveNodes(provider)).toString());
  }

  private NodeReport describeNode(StorageMember member) {
    List<NodeStatus> views =
        streamLeaders()
            .flatMap(leader -> leader.status().nodes().stream())
            .filter(node -> node.name().equals(member.name()))
            .toList();
    int extentCount = views.stream().mapToInt(NodeStatus::extentCount).sum();
    NodeProbe.Result probe = getProbe(member.name());
    NodeState state = member.kind() == Membership.StorageKind.NATIVE ? probe.state() : null;
    return new NodeReport(
        member.name(),
        probe.getVersion(),
        member.provider(),
        probe.reachable(),
        probe.reachable()
            && !views.isEmpty()
            && streamLeaders()
                .noneMatch(leader -> leader.status().writeFaults().nodes().contains(member.name()))
            && views.stream().filter(NodeStatus::reachable).count() == streamLeaders().count(),
        member.draining(),
        member.draining()
            && extentCount == 0
            && views.size() == leadersByShard.size()
            && areAllLeadersCurrent(),
        views.stream().anyMatch(NodeStatus::lowSpace),
        extentCount,
        probe.certificateExpiry(),
        state != null ? state.usedBytes() : null,
        state != null ? state.spareBytes() : null);
  }
}
