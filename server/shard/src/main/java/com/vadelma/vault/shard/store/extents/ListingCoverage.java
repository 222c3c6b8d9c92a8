package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides whether the nodes that a new leader has listed would show an empty or old directory. */
public final class ListingCoverage {
  /** Every extent is stored at all providers, and one provider may hide its own. */
  public static final int MIN_COVERED_PROVIDER_COUNT = 2;

  private final StorageNodes nodes;
  private final CopyIndex index;
  private final ListingChecker listingChecker;
  private final RollbackDetector rollbackDetector;

  ListingCoverage(
      StorageNodes nodes,
      CopyIndex index,
      ListingChecker listingChecker,
      RollbackDetector rollbackDetector) {
    this.nodes = nodes;
    this.index = index;
    this.listingChecker = listingChecker;
    this.rollbackDetector = rollbackDetector;
  }

  boolean isSufficient() {
    return IntStream.range(0, Membership.PROVIDER_COUNT).allMatch(this::hasAnswered)
        && IntStream.range(0, Membership.PROVIDER_COUNT).filter(this::isCovered).count()
            >= MIN_COVERED_PROVIDER_COUNT;
  }

  /** Returns the nodes that have listed each backup extent, until the leader serves. */
  public Map<ItemId, Set<StorageNode>> getBackupHolders() {
    return rollbackDetector.getBackupHolders();
  }

  public boolean isChecked(StorageNode node) {
    return node.isVerified() && !rollbackDetector.isAwaitingProof(node);
  }

  /**
   * Returns whether the listing of {@code node} is still expected. A node with a hung write queue
   * answers probes, but no listing.
   */
  public boolean isPending(StorageNode node) {
    return !isChecked(node) && node.isReachable() && !listingChecker.hasUnansweredListing(node);
  }

  /** Returns whether the nodes that meet {@code condition} can be a write quorum of an extent. */
  public boolean canFormQuorum(int provider, Predicate<StorageNode> condition) {
    List<StorageMember> members =
        nodes.getNodes(provider).stream().map(StorageNode::getMember).toList();
    List<StorageMember> selected =
        nodes.getNodes(provider).stream().filter(condition).map(StorageNode::getMember).toList();
    return selected.stream()
        .anyMatch(
            member -> {
              Redundancy copies = Redundancy.forCopies(member.kind());
              boolean hasOneCopyPerMachine =
                  countPeerMachines(members, member) >= copies.nodeCount();
              long maxCopyCount =
                  hasOneCopyPerMachine
                      ? countPeerMachines(selected, member)
                      : selected.stream().filter(member::isPeerOf).count();
              return maxCopyCount >= copies.getWriteQuorum();
            });
  }

  private static long countPeerMachines(List<StorageMember> members, StorageMember peer) {
    return members.stream().filter(peer::isPeerOf).map(StorageMember::machine).distinct().count();
  }

  private boolean hasAnswered(int provider) {
    List<StorageNode> members =
        nodes.getNodes(provider).stream()
            .filter(node -> !node.getMember().draining() || holdsExtent(node))
            .toList();
    long checkedCount = members.stream().filter(this::isChecked).count();
    return checkedCount * 2 > members.size()
        || (checkedCount > 0 && members.stream().noneMatch(this::isPending));
  }

  /**
   * A listing without extents proves nothing about other nodes. So a quorum may be silent only if
   * the directory names a listed node as a replica, which an empty directory never does.
   */
  private boolean isCovered(int provider) {
    boolean hasCheckedReplica =
        nodes.getNodes(provider).stream().anyMatch(node -> isChecked(node) && holdsExtent(node));
    return !canFormQuorum(provider, node -> hasCheckedReplica ? isPending(node) : !isChecked(node));
  }

  private boolean holdsExtent(StorageNode node) {
    return !index.getPartsOn(node.getId()).isEmpty();
  }
}
