package com.vadelma.vault.storage.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What the nodes list of earlier leaders' backups, which a recovery needs until this leader has a
 * full backup. The listings are untrusted, so they only change rates and reports. The directory
 * decides what may be deleted.
 */
final class InheritedBackup {
  private final BackupContext context;
  private final Map<StorageNode, Listing> listings = new LinkedHashMap<>();

  /** The last position that an earlier leader can have backed up. */
  private long lastPosition = Long.MAX_VALUE;

  /**
   * One node's part.
   *
   * @param chunkCount those of the confirmed full backup
   * @param aborted the later full backups, newest first
   */
  private record Listing(int chunkCount, List<BackupName> aborted, long padItemCount) {}

  InheritedBackup(BackupContext context) {
    this.context = context;
  }

  /** Call it once the directory has applied this leader's first entry. */
  void start() {
    lastPosition = context.tail.getPosition() - 1;
  }

  private long getConfirmedPosition() {
    return context.tail.getConfirmation().fullBackupPosition();
  }

  void recordListing(StorageNode node, Map<BackupName, Integer> itemCounts) {
    int chunkCount = 0;
    long padItemCount = 0;
    for (var extent : itemCounts.entrySet()) {
      BackupName name = extent.getKey();
      if (name.kind() == Kind.FULL_BACKUP && name.position() == getConfirmedPosition()) {
        chunkCount = Math.max(chunkCount, extent.getValue());
      } else if (name.kind() == Kind.PADS && !context.extents.containsKey(name)) {
        padItemCount += extent.getValue();
      }
    }
    List<BackupName> aborted =
        itemCounts.keySet().stream()
            .filter(this::isUnconfirmedFullBackup)
            .sorted(Comparator.reverseOrder())
            .limit(FullBackups.MAX_DOUBLING_COUNT)
            .toList();
    listings.put(node, new Listing(chunkCount, aborted, padItemCount));
  }

  /** A restored directory confirms none, and still needs the backup from which it was read. */
  private boolean isUnconfirmedFullBackup(BackupName name) {
    return name.kind() == Kind.FULL_BACKUP
        && name.position() > Math.max(getConfirmedPosition(), context.tail.getRestoredPosition())
        && name.position() <= lastPosition;
  }

  /** Keeps the newest few, which tell the next leader how often a full backup was aborted. */
  boolean isAborted(BackupName name) {
    return isUnconfirmedFullBackup(name)
        && listings.values().stream().noneMatch(listing -> listing.aborted.contains(name));
  }

  int countAborted() {
    return listings.values().stream().mapToInt(listing -> listing.aborted.size()).max().orElse(0);
  }

  /** Returns the size that at least two providers list, so that one cannot stop the log. */
  long estimateLogBytes() {
    long[] itemCounts = new long[Membership.PROVIDER_COUNT];
    listings.forEach(
        (node, listing) ->
            itemCounts[node.getProvider()] =
                Math.max(itemCounts[node.getProvider()], listing.padItemCount));
    Arrays.sort(itemCounts);
    return itemCounts[itemCounts.length - 2] * BackupFormat.PAD_ITEM_BYTES;
  }

  /** Judges by the confirmed full backup, whose nodes usually hold the later extents too. */
  boolean lacksCopy() {
    return getConfirmedPosition() > 0
        && IntStream.range(0, Membership.PROVIDER_COUNT).anyMatch(this::lacksCopyAt);
  }

  private boolean lacksCopyAt(int provider) {
    List<StorageNode> holders =
        listings.keySet().stream()
            .filter(node -> node.getProvider() == provider && getChunkCount(node) > 0)
            .filter(node -> node.isReachable() && node.isVerified())
            .toList();
    return holders.stream().map(this::getChunkCount).distinct().count() != 1
        || holders.size() < Redundancy.forCopies(holders.getFirst().getMember().kind()).nodeCount();
  }

  private int getChunkCount(StorageNode node) {
    Listing listing = listings.get(node);
    return listing == null ? 0 : listing.chunkCount;
  }
}
