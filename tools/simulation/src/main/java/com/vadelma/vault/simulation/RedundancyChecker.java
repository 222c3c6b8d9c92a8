package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks that repair restores all pieces on enough machines, and that the status is truthful. */
final class RedundancyChecker {
  /** A repair request to a node that then crashes is retried after its timeout of 120 s. */
  private static final int REPAIR_TIMEOUT_SECONDS = 180;

  private static final int TOLERATED_MACHINE_LOSSES = 2;

  private final SimulatedCluster cluster;

  RedundancyChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Call once all faults have ended. */
  void waitForRedundancy() {
    for (int seconds = 0; ; seconds++) {
      checkStatus(List.of());
      Optional<String> deficit = findMissingCopy().or(this::findMisplacedExtent);
      if (deficit.isEmpty()) {
        return;
      }
      Invariant.REDUNDANCY_RETURNS.check(seconds < REPAIR_TIMEOUT_SECONDS, deficit::orElseThrow);
      cluster.events.runFor(SECONDS.toNanos(1));
    }
  }

  /**
   * Checks invariant 14. The leader must have had the time to notice {@code lostNodes} and the
   * latest membership.
   */
  void checkStatus(Collection<SimulatedStorageNode> lostNodes) {
    ShardReplica replica = cluster.drawLeader().getReplica();
    CompletableFuture<ShardStatus> status = replica.getStatus();
    cluster.events.runUntil(0, status::isDone);
    ShardStatus.LeaderStatus leader = status.resultNow().leader();
    if (leader == null) {
      return;
    }
    List<Long> extentNumbers =
        listWrittenExtents(replica.getDirectory().getPages()).stream()
            .filter(
                extent ->
                    IntStream.range(0, Membership.PROVIDER_COUNT)
                        .anyMatch(provider -> !isRedundant(extent, provider, lostNodes)))
            .map(Extent::getNumber)
            .toList();
    Invariant.REDUNDANCY_COUNTS_MACHINES.check(
        leader.repairBacklogExtents() >= extentNumbers.size(),
        () ->
            "repairBacklogExtents is %d, but the extents %s are on too few machines"
                .formatted(leader.repairBacklogExtents(), extentNumbers));
  }

  private static List<Extent> listWrittenExtents(PageTable pages) {
    return pages.getExtents().stream().filter(extent -> extent.getWrittenSlotCount() > 0).toList();
  }

  private boolean isRedundant(
      Extent extent, int provider, Collection<SimulatedStorageNode> lostNodes) {
    List<StorageMember> holders =
        Arrays.stream(extent.getReplicas(provider))
            .mapToObj(id -> cluster.storageNodes.get(id - 1))
            .filter(node -> !lostNodes.contains(node))
            .map(SimulatedStorageNode::getMember)
            .toList();
    return survivesMachineLosses(extent, provider, countNodesByMachine(holders));
  }

  /** Returns whether the extent stays readable without the machines that hold most pieces. */
  private boolean survivesMachineLosses(Extent extent, int provider, List<Long> pieceCounts) {
    int machineCount = countNodesByMachine(listActiveNodes(provider)).size();
    return pieceCounts.stream()
            .sorted(Comparator.reverseOrder())
            .skip(Math.min(TOLERATED_MACHINE_LOSSES, machineCount - 1))
            .mapToLong(Long::longValue)
            .sum()
        >= extent.getFormat().stripeWidths().get(provider);
  }

  private List<StorageMember> listActiveNodes(int provider) {
    return ExpectedLayout.listEligibleNodes(cluster.getMembership(), provider);
  }

  private static List<Long> countNodesByMachine(List<StorageMember> nodes) {
    return List.copyOf(
        nodes.stream()
            .collect(Collectors.groupingBy(StorageMember::machine, Collectors.counting()))
            .values());
  }

  private Optional<String> findMisplacedExtent() {
    // An extent of which the provider has lost every copy cannot be moved.
    if (cluster.scenario.kind() == Scenario.Kind.PROVIDER_DATA_LOSS) {
      return Optional.empty();
    }
    for (Extent extent : listWrittenExtents(cluster.getCommittedDirectory().getPages())) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        if (!isRedundant(extent, provider, List.of())) {
          return Optional.of(
              "the replicas %s of %s extent %d are on too few machines: %s"
                  .formatted(
                      Arrays.toString(extent.getReplicas(provider)),
                      extent.getState(),
                      extent.getNumber(),
                      extent.getFormat()));
        }
      }
    }
    return Optional.empty();
  }

  /** Looks at the nodes' disks for the shares of live pages and for the unused pads. */
  private Optional<String> findMissingCopy() {
    PageTable pages = cluster.getCommittedDirectory().getPages();
    List<Long> livePages = cluster.directoryChecker.listLivePages(cluster.getCommittedDirectory());
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<Long> slots = new ArrayList<>();
      for (long page : livePages) {
        slots.add(pages.getShareSlot(page, provider));
      }
      for (Extent extent : pages.getExtents()) {
        for (int offset = 0; offset < extent.getCapacity(); offset++) {
          if (extent.hasUnusedPad(offset, provider)) {
            slots.add(Slots.of(extent.getNumber(), offset));
          }
        }
      }
      for (long slot : slots) {
        Extent extent = pages.getExtentOf(slot);
        Label label = cluster.names.computeShareLabel(provider, extent, slot);
        int[] nodeIds = extent.getReplicas(provider);
        for (int column = 0; column < nodeIds.length; column++) {
          SimulatedStorageNode node = cluster.storageNodes.get(nodeIds[column] - 1);
          Label pieceLabel = cluster.traffic.findPieceLabel(label, column);
          if (pieceLabel != null && !node.holdsShare(pieceLabel)) {
            return Optional.of(
                "%s lacks slot %d of %s extent %d with replicas %s"
                    .formatted(
                        node.getName(),
                        slot,
                        extent.getState(),
                        extent.getNumber(),
                        Arrays.toString(extent.getReplicas(provider))));
          }
        }
      }
    }
    return Optional.empty();
  }
}
