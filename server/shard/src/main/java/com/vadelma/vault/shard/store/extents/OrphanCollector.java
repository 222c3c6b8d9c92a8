package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Deletes the data extents that a node lists and should not hold: released ones whose deletion it
 * missed or that came back with an old disk, and copies that have moved to another node.
 */
public final class OrphanCollector {
  private static final int MAX_CONFIRMED_RELEASES_PER_LISTING = 1024;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final Repairer repairer;
  private final DirectoryBackup backup;
  private final Supplier<LongPredicate> confirmedReleases;
  private final Set<StorageNode> lowSpaceNodesBeingCollected = new HashSet<>();
  private final Set<StorageNode> nodesBeingCollected = new HashSet<>();

  public OrphanCollector(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      Repairer repairer,
      DirectoryBackup backup,
      Supplier<LongPredicate> confirmedReleases) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    this.repairer = repairer;
    this.confirmedReleases = confirmedReleases;
    this.backup = backup;
  }

  public void deleteOrphans(StorageNode node, Inventory.Listing listing) {
    if (node.isLowOnSpace()
        && !listing.surplusExtents().isEmpty()
        && lowSpaceNodesBeingCollected.add(node)) {
      context.barrier.addMaintenanceWaiter(
          () -> deleteConfirmedReleases(node, listing.surplusExtents()));
    }
    if (nodesBeingCollected.add(node)) {
      deleteSlice(node, listing.surplusExtents(), 0);
    }
  }

  /**
   * Deletes the orphans whose release is confirmed, and so proven. The next backup batch may need
   * their space, because a restarted node counts deleted extents as live until they are deleted
   * again.
   */
  private void deleteConfirmedReleases(StorageNode node, List<ItemId> extents) {
    lowSpaceNodesBeingCollected.remove(node);
    LongPredicate isConfirmed = confirmedReleases.get();
    deleteRemainingOrphans(
        node,
        extents.stream()
            .filter(
                id ->
                    context.pages.findExtent(id.sequence()) == null
                        && isConfirmed.test(id.sequence()))
            .limit(MAX_CONFIRMED_RELEASES_PER_LISTING)
            .sorted(Comparator.comparingLong(ItemId::sequence))
            .toList());
  }

  /** Begins each slice after the deletion of the previous one, so no task handles two. */
  private void deleteSlice(StorageNode node, List<ItemId> extents, int startIndex) {
    int endIndex = Math.min(extents.size(), startIndex + ListingChecker.EXTENTS_PER_SLICE);
    List<ItemId> orphans =
        extents.subList(startIndex, endIndex).stream()
            .filter(id -> isOrphan(node, id))
            .sorted(Comparator.comparingLong(ItemId::sequence))
            .toList();
    Runnable startNextSlice =
        () -> {
          if (endIndex < extents.size()) {
            context.schedule(
                CopyIndex.SLICE_DELAY_NANOS, () -> deleteSlice(node, extents, endIndex));
          } else {
            nodesBeingCollected.remove(node);
          }
        };
    if (orphans.isEmpty()) {
      startNextSlice.run();
      return;
    }
    // Waits for the barrier, so that a deposed leader does not act on outdated replica sets.
    context.barrier.addWaiter(
        () ->
            backup.awaitProvenBackup(
                () -> {
                  deleteRemainingOrphans(node, orphans);
                  startNextSlice.run();
                }));
  }

  /**
   * Deletes the {@code candidates} that are still orphans. While the deletion waited, repair may
   * have made {@code node} a replica again.
   */
  private void deleteRemainingOrphans(StorageNode node, List<ItemId> candidates) {
    List<Label> labels =
        candidates.stream()
            .filter(id -> isOrphan(node, id))
            .map(id -> keys.computeExtentLabel(node.getProvider(), id))
            .toList();
    if (!labels.isEmpty()) {
      nodes.sendRequest(node, new Request.Delete(labels), _ -> {});
    }
  }

  private boolean isOrphan(StorageNode node, ItemId id) {
    if (context.pages.findExtent(id.sequence()) == null) {
      return id.sequence() < context.pages.getNextExtentNumber();
    }
    ExtentPart part = inventory.index.findPart(id.sequence(), node.getProvider());
    // Extents never move from a PostgreSQL member, so one that lists another member's live extent
    // shares that member's tables.
    return part != null
        && node.getMember().kind() == StorageKind.NATIVE
        && part.findCopy(node.getId()) == null
        && inventory.redundancy.hasAllCopies(part)
        && !repairer.isUnderRepair(part);
  }
}
