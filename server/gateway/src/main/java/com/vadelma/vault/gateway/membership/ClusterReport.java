package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.endpoints.WorkerStatus;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/cluster}: the whole cluster as one gateway sees it. Times are ISO
 * 8601.
 *
 * @param survivesZoneLoss whether the gateways have zones, and any one zone could fail now
 * @param problems why the health is not HEALTHY
 * @param warnings what needs attention soon, such as a certificate that expires
 * @param erasedBefore every record that was deleted or replaced before this time has left all
 *     providers; null until the gateway knows such a time
 * @param splitSteps what a split of shards has left to do; empty if none is in progress
 */
public record ClusterReport(
    Health health,
    boolean redundancyComplete,
    boolean survivesZoneLoss,
    List<String> problems,
    List<String> warnings,
    @Nullable String erasedBefore,
    List<ZoneReport> zones,
    List<GatewayReport> gateways,
    List<ShardReport> shards,
    List<ProviderReport> providers,
    List<NodeReport> nodes,
    Membership membership,
    List<String> splitSteps,
    List<WorkerReport> workers) {
  /**
   * A gateway of release 0.2.0 reports no {@code splitSteps}, and one before 0.5.0 no {@code zones}
   * and {@code workers}.
   */
  public ClusterReport {
    splitSteps = Objects.requireNonNullElse(splitSteps, List.of());
    zones = Objects.requireNonNullElse(zones, List.of());
    workers = Objects.requireNonNullElse(workers, List.of());
  }

  /** Best first. */
  public enum Health {
    HEALTHY,
    /** Every shard serves fetches, but something has a problem. */
    DEGRADED,
    /** Some shard refuses all operations. */
    UNAVAILABLE
  }

  /**
   * A zone.
   *
   * @param survivesLoss whether the documents and its shards would keep a majority without it
   */
  public record ZoneReport(String name, List<String> gateways, boolean survivesLoss) {}

  /**
   * A gateway.
   *
   * @param version its release; null if it is unreachable
   * @param replicasMoved whether it is draining and no shard needs it any more
   * @param drained whether it also counts towards no majority, so that it may stop
   * @param faults why it admits no requests, and its broken links; null from release 0.3.0
   */
  public record GatewayReport(
      String name,
      @Nullable String version,
      boolean reachable,
      boolean draining,
      boolean replicasMoved,
      boolean drained,
      int replicaCount,
      int leaderCount,
      @Nullable String certificateExpiry,
      @Nullable List<String> faults) {}

  /**
   * A worker.
   *
   * @param status null if it is unreachable
   * @param drained whether it is draining and runs no job
   */
  public record WorkerReport(
      String name,
      boolean reachable,
      boolean draining,
      boolean drained,
      @Nullable WorkerStatus status) {}

  /**
   * A shard. The counts are its leader's, and zero without one.
   *
   * @param currentMembers the members that follow the leader closely, and the leader
   * @param balanced whether the members and the leader are those that the membership prescribes
   * @param minSpareRatio as in the status of its leader; null if that is unknown
   * @param engine as in the status of its leader
   */
  public record ShardReport(
      int shard,
      @Nullable String leader,
      @Nullable RefusalCause refusalCause,
      List<String> members,
      List<String> currentMembers,
      boolean balanced,
      long recordCount,
      long liveBytes,
      int repairBacklogExtents,
      int backupBacklogExtents,
      int quarantinedPages,
      long stripedExtents,
      @Nullable Double minSpareRatio,
      @Nullable EngineStatus engine) {}

  /**
   * A provider.
   *
   * @param available whether each shard leader reaches one of its nodes
   * @param layout that of new extents, such as "4+2"; null from a gateway of release 0.1.0
   */
  public record ProviderReport(int provider, boolean available, @Nullable String layout) {}

  /**
   * A storage node.
   *
   * @param version the release that it claims; null if it is unreachable or a PostgreSQL server
   * @param reachable whether it accepted a connection from the reporting gateway
   * @param inService whether each shard leader reaches it, has checked its extents and can write to
   *     it
   * @param drained whether it is draining and every shard has moved its extents to other nodes
   * @param usedBytes the space of its shares, as it claims; null as for {@code version}
   * @param spareBytes how much more they may take before it is low on space
   */
  public record NodeReport(
      String name,
      @Nullable String version,
      int provider,
      boolean reachable,
      boolean inService,
      boolean draining,
      boolean drained,
      boolean lowSpace,
      int extentCount,
      @Nullable String certificateExpiry,
      @Nullable Long usedBytes,
      @Nullable Long spareBytes) {}

  /** Returns whether the cluster is unavailable in a way that a leadership transfer explains. */
  public boolean mayBeChangingLeader() {
    return health == Health.UNAVAILABLE
        && providers.stream().allMatch(ProviderReport::available)
        && 2 * listVoters().stream().filter(GatewayReport::reachable).count() > listVoters().size()
        && shards.stream()
            .noneMatch(shard -> shard.refusalCause() == RefusalCause.RECOVERY_REQUIRED);
  }

  List<GatewayReport> listVoters() {
    return gateways.stream().filter(gateway -> membership.isVoter(gateway.name())).toList();
  }

  ClusterReport withNodes(List<NodeReport> otherNodes) {
    return new ClusterReport(
        health,
        redundancyComplete,
        survivesZoneLoss,
        problems,
        warnings,
        erasedBefore,
        zones,
        gateways,
        shards,
        providers,
        otherNodes,
        membership,
        splitSteps,
        workers);
  }

  public Optional<GatewayReport> findGateway(String name) {
    return gateways.stream().filter(gateway -> gateway.name().equals(name)).findFirst();
  }

  public Optional<NodeReport> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }
}
