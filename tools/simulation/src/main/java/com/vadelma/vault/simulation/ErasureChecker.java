package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Extent;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.Optional;

/**
 * Checks that everything written before its creation leaves the directory and the nodes' disks:
 * pages, pads, parity and backups, committed or not.
 */
final class ErasureChecker {
  private static final int TIMEOUT_SECONDS = 180;

  /** A search of all disks is slow, so it is not repeated every second. */
  private static final int POLL_SECONDS = 10;

  private final SimulatedCluster cluster;
  private final long nextExtentNumber;
  private final Long2ObjectMap<ItemId> extentsByFingerprint;

  ErasureChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    nextExtentNumber = cluster.getCommittedDirectory().getPages().getNextExtentNumber();
    extentsByFingerprint = cluster.traffic.copyExtentsByFingerprint();
  }

  /** Call after a key rotation, which makes the shard replace all that it has stored. */
  void waitForErasure(List<SimulatedStorageNode> nodes) {
    for (int seconds = POLL_SECONDS; ; seconds += POLL_SECONDS) {
      cluster.events.runFor(SECONDS.toNanos(POLL_SECONDS));
      Optional<String> remainder = findExtent().or(() -> findPiece(nodes));
      if (remainder.isEmpty()) {
        return;
      }
      Invariant.OLD_SHARES_ARE_ERASED.check(seconds < TIMEOUT_SECONDS, remainder::orElseThrow);
    }
  }

  private Optional<String> findExtent() {
    return cluster.getCommittedDirectory().getPages().getExtents().stream()
        .filter(extent -> extent.getNumber() < nextExtentNumber)
        .map(ErasureChecker::describeExtent)
        .findFirst();
  }

  private static String describeExtent(Extent extent) {
    return "the directory has the %s extent %d: %s, pinned %b, referenced %b"
        .formatted(
            extent.getState(),
            extent.getNumber(),
            extent.getFormat(),
            extent.isPinned(),
            extent.isReferenced());
  }

  private Optional<String> findPiece(List<SimulatedStorageNode> nodes) {
    return nodes.stream()
        .flatMap(
            node ->
                node.searchDisk(extentsByFingerprint::containsKey).stream()
                    .mapToObj(
                        found ->
                            node.getName() + " has a piece of " + extentsByFingerprint.get(found)))
        .findFirst();
  }
}
