package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the full backups that earlier leaders did not complete. A complete one ends with an empty
 * batch, which a write quorum of every provider holds. So one is aborted if such quorums of three
 * providers answer, and the last batch that any node lists is not empty.
 */
final class AbortedBackupFinder {
  private static final int MIN_PROVIDER_COUNT = Membership.PROVIDER_COUNT - 1;

  /** {@link FullBackupPacer} counts these, and one more may be complete. */
  private static final int RETAINED_COUNT = FullBackupPacer.MAX_DOUBLING_COUNT + 1;

  private final BackupContext backup;
  private final Map<BackupName, Set<StorageNode>> holdersByExtent = new LinkedHashMap<>();
  private final Set<BackupName> ownExtents = new HashSet<>();
  private final Set<BackupName> checkedExtents = new HashSet<>();
  private final Set<BackupName> abortedExtents = new HashSet<>();

  AbortedBackupFinder(BackupContext backup) {
    this.backup = backup;
  }

  boolean isAborted(BackupName name) {
    return abortedExtents.contains(name);
  }

  /** Excludes a full backup of this leader, which may still be in progress. */
  void ignoreExtent(BackupName name) {
    ownExtents.add(name);
  }

  void onNodeListed(StorageNode node, Inventory.Listing listing) {
    holdersByExtent.values().forEach(holders -> holders.remove(node));
    listing.shareCounts().keySet().stream()
        .filter(id -> id.kind() == ItemId.KIND_BACKUP)
        .map(BackupName::fromItemId)
        .filter(name -> name.isFullBackup() && !ownExtents.contains(name))
        .forEach(
            name -> holdersByExtent.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(node));
    holdersByExtent.values().removeIf(Set::isEmpty);
    List<BackupName> candidates =
        holdersByExtent.keySet().stream()
            .filter(name -> countProviders(name) >= MIN_PROVIDER_COUNT)
            .sorted(Comparator.comparingLong(BackupName::position).reversed())
            .skip(RETAINED_COUNT)
            .toList();
    for (BackupName name : candidates) {
      if (checkedExtents.add(name)) {
        checkExtent(name);
      }
    }
  }

  private long countProviders(BackupName name) {
    return holdersByExtent.getOrDefault(name, Set.of()).stream()
        .mapToInt(StorageNode::getProvider)
        .distinct()
        .count();
  }

  private void checkExtent(BackupName name) {
    // Attempt 1 waits for every holder.
    var reader = new LastBatchReader(backup, name, holdersByExtent.getOrDefault(name, Set.of()), 1);
    reader.listSlots(
        () -> {
          if (IntStream.range(0, Membership.PROVIDER_COUNT).filter(reader::hasQuorumAt).count()
              < MIN_PROVIDER_COUNT) {
            checkedExtents.remove(name);
          } else if (reader.endsWithLongBatch()) {
            abortedExtents.add(name);
          }
        });
  }
}
