package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Counts, from listings, the copies of the log segments and full backups that earlier leaders
 * wrote. A recovery needs them until this leader's first full backup. Garbage that was partly
 * deleted also counts as lacking a copy.
 */
final class InheritedBackup {
  private final long lastPosition;

  private final Map<ItemId, Map<StorageNode, Integer>> shareCountsByExtent = new HashMap<>();

  /** Counts the extents up to {@code lastPosition}. This leader's own come after it. */
  InheritedBackup(long lastPosition) {
    this.lastPosition = lastPosition;
  }

  void onNodeListed(StorageNode node, Inventory.Listing listing) {
    shareCountsByExtent.values().forEach(shareCounts -> shareCounts.remove(node));
    listing
        .shareCounts()
        .forEach(
            (id, shareCount) -> {
              if (isInherited(id)) {
                shareCountsByExtent.computeIfAbsent(id, _ -> new HashMap<>()).put(node, shareCount);
              }
            });
  }

  private boolean isInherited(ItemId id) {
    if (id.kind() != ItemId.KIND_BACKUP) {
      return false;
    }
    BackupName name = BackupName.fromItemId(id);
    return name.position() <= lastPosition && (name.isFullBackup() || name.kind() == Kind.SEGMENT);
  }

  /** Returns the number of extents that lack a copy at some provider. */
  long countBacklog() {
    return shareCountsByExtent.values().stream()
        .filter(
            shareCounts ->
                IntStream.range(0, Membership.PROVIDER_COUNT)
                    .anyMatch(provider -> lacksCopy(shareCounts, provider)))
        .count();
  }

  /** Returns the pages of the log segments that at least two providers list. */
  long countLogPages() {
    long pageCount = 0;
    for (var extent : shareCountsByExtent.entrySet()) {
      if (BackupName.fromItemId(extent.getKey()).kind() == Kind.SEGMENT) {
        var counts = new int[Membership.PROVIDER_COUNT];
        extent
            .getValue()
            .forEach(
                (node, count) ->
                    counts[node.getProvider()] = Math.max(counts[node.getProvider()], count));
        Arrays.sort(counts);
        pageCount += counts[counts.length - 2];
      }
    }
    return pageCount;
  }

  private boolean lacksCopy(Map<StorageNode, Integer> shareCounts, int provider) {
    List<StorageNode> replicas =
        shareCounts.keySet().stream()
            .filter(
                node -> node.getProvider() == provider && node.isReachable() && node.isVerified())
            .toList();
    return replicas.stream().map(shareCounts::get).distinct().count() != 1
        || replicas.size()
            < Redundancy.forCopies(replicas.getFirst().getMember().kind()).nodeCount();
  }
}
