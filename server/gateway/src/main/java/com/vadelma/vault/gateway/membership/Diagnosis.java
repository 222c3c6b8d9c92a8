package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ZoneLayout;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ProviderReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.EngineStatus.KeptExtent;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects what is wrong with a cluster, as sentences for its operator. */
final class Diagnosis {
  private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

  private final Instant now;
  private final int replicaCount;
  private final List<String> problems = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  /** The draining nodes that were added after all active nodes of their provider. */
  private final Set<String> possibleSuccessorNames = new HashSet<>();

  private boolean available = true;
  private boolean redundancyComplete = true;

  Diagnosis(Instant now, int replicaCount) {
    this.now = now;
    this.replicaCount = replicaCount;
  }

  void checkGateway(GatewayReport gateway, @Nullable GatewayStatus status, NodeProbe.Result probe) {
    String subject = "gateway " + gateway.name();
    if (gateway.replicasMoved() && !gateway.drained()) {
      warnings.add(
          subject + " holds no replica, but still votes; repeat 'vadelma membership apply'");
    }
    if (gateway.drained()) {
      warnings.add(subject + " is drained; stop it, and remove it from the topology");
    } else if (status == null) {
      addRedundancyProblem(subject + " is unreachable" + probe.formatFailure());
    } else {
      if (!status.problems().isEmpty()) {
        problems.add(subject + " reports: " + String.join("; ", status.problems()));
      }
      status.networkFaults().forEach(fault -> warnings.add(subject + ": " + fault));
      Objects.requireNonNullElse(status.keyWarnings(), List.<String>of())
          .forEach(warning -> warnings.add(subject + ": " + warning));
      status.raft().stream()
          .map(GroupStatus::detail)
          .filter(detail -> !detail.isEmpty())
          .distinct()
          .forEach(detail -> warnings.add(subject + ": " + detail));
      checkVersion(subject, gateway.version());
      checkCertificate(subject, gateway.certificateExpiry());
    }
  }

  /** A worker holds no data and no request needs it, so its faults are only warnings. */
  void checkWorker(ClusterReport.WorkerReport worker) {
    String subject = "worker " + worker.name();
    var status = worker.status();
    if (worker.drained()) {
      warnings.add(subject + " is drained; stop it, and remove it from the topology");
    } else if (status == null) {
      warnings.add(subject + " is unreachable, so its jobs run elsewhere");
    } else {
      status.warnings().forEach(warning -> warnings.add(subject + ": " + warning));
      checkVersion(subject, status.version());
      checkCertificate(subject, status.certificateExpiry());
    }
  }

  /** Checks the {@code statuses} of the gateways that answered, drained ones included. */
  void checkGatewayQuorum(Collection<GatewayStatus> statuses, Membership membership) {
    int voterCount = membership.listVoterNames().size();
    long answerCount =
        statuses.stream().filter(status -> membership.isVoter(status.name())).count();
    if (2 * answerCount <= voterCount) {
      addRedundancyProblem(
          "only %d of %d gateways answer, and changes and restarts need a majority; start another, even a draining one"
              .formatted(answerCount, voterCount));
    }
    available &=
        statuses.stream()
            .anyMatch(
                status ->
                    status.admissionProblems() == null || status.admissionProblems().isEmpty());
  }

  /** Reports each zone whose loss would leave no majority even if all other gateways ran. */
  void checkZones(Membership membership, List<ShardReport> shards) {
    ZoneLayout zones = membership.getZoneLayout();
    if (!zones.hasZones()) {
      if (!zones.groupGatewaysByZone().isEmpty()) {
        warnings.add("only some gateways have a zone; repeat 'vadelma membership apply'");
      }
      return;
    }
    checkZoneShares(
        zones, membership.listVoterNames(), "voting gateways; repeat 'vadelma membership apply'");
    shards.forEach(
        shard -> checkZoneShares(zones, shard.members(), "replicas of shard " + shard.shard()));
  }

  private void checkZoneShares(ZoneLayout zones, List<String> voters, String description) {
    zones
        .groupByZone(voters)
        .forEach(
            (zone, names) -> {
              if (2 * names.size() >= voters.size()) {
                addRedundancyProblem(
                    "zone %s holds %d of the %d %s"
                        .formatted(zone, names.size(), voters.size(), description));
              }
            });
  }

  void checkOwnCertificate(List<NodeProbe.Result> nodeProbes) {
    if (NodeProbe.isCertificateRefused(nodeProbes)) {
      problems.add(
          "the storage nodes answer no request of the reporting gateway; if its certificate is"
              + " revoked or expired, copy its tls directory from DIR/bundles again");
    }
  }

  void checkMachines(Membership membership) {
    membership.nodes().stream()
        .filter(
            node ->
                membership.listActiveNodes(node.provider()).stream()
                    .allMatch(active -> active.id() < node.id()))
        .forEach(node -> possibleSuccessorNames.add(node.name()));
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageMember> activeNodes = membership.listActiveNodes(provider);
      List<StorageMember> eligibleNodes = PeerGroup.listEligibleNodes(activeNodes);
      for (StorageMember node : activeNodes) {
        if (!eligibleNodes.contains(node)) {
          warnings.add(
              "node %s takes no extents, because its operator has too few nodes or machines; add some or drain it"
                  .formatted(node.name()));
        }
      }
      if (PeerGroup.listCompleteGroups(activeNodes).size() > 1) {
        warnings.add(
            "provider %d has active nodes of several operators or kinds, so its replacement is half applied; drain the outgoing ones with 'vadelma membership apply'"
                .formatted(provider));
      }
      if (eligibleNodes.isEmpty()) {
        addRedundancyProblem(
            "provider %d takes no writes, because none of its operators has three active nodes"
                .formatted(provider));
      }
      if (Redundancy.sharesMachines(activeNodes)) {
        warnings.add(
            "provider %d has fewer than three machines, so one holds several copies; add machines"
                .formatted(provider));
      }
    }
  }

  void checkProvider(ProviderReport provider) {
    if (!provider.available()) {
      available = false;
      addRedundancyProblem("provider " + provider.provider() + " is unavailable");
    }
  }

  void checkNode(NodeReport node, NodeProbe.Result probe, boolean hasLeader) {
    String subject = "node " + node.name();
    if (node.drained()) {
      warnings.add(
          subject
              + " is drained; stop it, erase its disks, remove it from the topology, and apply that"
              + " with --erased "
              + node.name()
              + (possibleSuccessorNames.contains(node.name())
                  ? "; but if it is new, a replacement is half applied, so repeat 'vadelma"
                      + " membership apply'"
                  : ""));
      return;
    }
    if (!node.reachable()) {
      addRedundancyProblem(subject + " is unreachable" + probe.formatFailure());
    } else if (!node.inService() && hasLeader) {
      addRedundancyProblem(subject + " is not in service for every shard");
    }
    if (node.lowSpace()) {
      problems.add(subject + " is low on space");
    }
    checkVersion(subject, node.version());
    checkCertificate(subject, node.certificateExpiry());
  }

  void addMissingCopy(NodeReport node) {
    addRedundancyProblem(describeMissingCopy(node));
  }

  static String describeMissingCopy(NodeReport node) {
    return "node " + node.name() + " lacks its copy of the credentials, membership or shard map";
  }

  /** {@code isInactiveChild} is true if the shard's parent still serves all of its records. */
  void checkShard(ShardReport shard, boolean isInactiveChild) {
    String subject = "shard " + shard.shard();
    RefusalCause cause = shard.refusalCause();
    if (shard.leader() == null) {
      available &= isInactiveChild;
      addRedundancyProblem(subject + " has no leader");
      return;
    }
    if (cause != null) {
      boolean isServing = cause == RefusalCause.DISK_FULL;
      available &= isServing || isInactiveChild;
      problems.add(
          subject
              + (isServing ? " refuses stores: " : " refuses requests: ")
              + cause.name().toLowerCase(Locale.ROOT));
    }
    if (shard.currentMembers().size() < replicaCount) {
      addRedundancyProblem(
          "%s has %d of %d replicas up to date"
              .formatted(subject, shard.currentMembers().size(), replicaCount));
    }
    if (shard.repairBacklogExtents() > 0) {
      addRedundancyProblem(subject + " has " + shard.repairBacklogExtents() + " extents to copy");
    }
    if (shard.backupBacklogExtents() > 0) {
      addRedundancyProblem(describeBackupBacklog(shard));
    }
    EngineStatus engine = shard.engine();
    if (shard.quarantinedPages() > 0) {
      addRedundancyProblem(
          "%s has %d unreadable blocks; 'vadelma unreadable' lists their records"
              .formatted(subject, shard.quarantinedPages()));
    }
    if (engine != null && !engine.keptExtents().isEmpty()) {
      warnings.add(describeKeptExtents(subject, engine.keptExtents()));
    }
  }

  private static String describeKeptExtents(String subject, List<KeptExtent> extents) {
    return "%s keeps extents %s for their damaged slots at providers %s, which delays erasure, drains and the retirement of keys; restore that data, or see 'vadelma shards abandon-slots --help'"
        .formatted(
            subject,
            extents.stream().map(KeptExtent::counter).distinct().toList(),
            extents.stream().map(KeptExtent::provider).distinct().sorted().toList());
  }

  void addStalledRounds(int shard, boolean isInactiveChild) {
    available &= isInactiveChild;
    problems.add(
        "shard %d serves only cached records, because its jobs or reads are stalled; check that every provider has the nodes and the space for writes"
            .formatted(shard));
  }

  void addBlockedBackup(int shard) {
    addRedundancyProblem(
        "shard " + shard + " refuses stores and deletes, because its full backups fail");
  }

  static String describeBackupBacklog(ShardReport shard) {
    return "shard %d has %d backup extents that lack a copy"
        .formatted(shard.shard(), shard.backupBacklogExtents());
  }

  Health getHealth() {
    if (!available) {
      return Health.UNAVAILABLE;
    }
    return problems.isEmpty() ? Health.HEALTHY : Health.DEGRADED;
  }

  boolean isRedundancyComplete() {
    return redundancyComplete;
  }

  List<String> getProblems() {
    return List.copyOf(problems);
  }

  List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  private void addRedundancyProblem(String problem) {
    redundancyComplete = false;
    problems.add(problem);
  }

  private void checkVersion(String subject, @Nullable String version) {
    if (version != null && !version.equals(Release.VERSION)) {
      warnings.add(
          "%s runs release %s, not %s; finish the upgrade"
              .formatted(subject, version, Release.VERSION));
    }
  }

  private void checkCertificate(String subject, @Nullable String expiry) {
    if (expiry != null && Instant.parse(expiry).isBefore(now.plus(CERTIFICATE_WARNING_PERIOD))) {
      warnings.add(
          "the certificate of %s expires at %s; run 'vadelma certificates renew'"
              .formatted(subject, expiry));
    }
  }
}
