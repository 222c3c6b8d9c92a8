package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Lists the storage nodes, and compares what they hold with the committed directory. */
final class InventoryChecker {
  private static final long LISTING_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final int REPAIR_TIMEOUT_SECONDS = 120;
  private static final int FILTER_BITS = 1 << 22;

  private final SeedCluster cluster;
  private final StorageTransport transport;

  InventoryChecker(SeedCluster cluster) {
    this.cluster = cluster;
    transport = cluster.network.createTransport("checker", cluster.createProcess());
  }

  /** The shard must have been idle for longer than the period of its listings. */
  void checkLeftoverExtents(List<SimulatedStorageNode> nodes) {
    ShardDirectory directory = cluster.getCommittedDirectory();
    for (SimulatedStorageNode node : nodes) {
      for (ExtentChecker.DecodedLabel extent : listItemCounts(node.getMember()).keySet()) {
        Invariant.NO_LEFTOVER_EXTENTS.check(
            extent.index() == ArrayLabels.BACKUP_INDEX
                || directory.isReferenced(extent.epoch(), extent.counter()),
            () -> node.getName() + " holds the released " + extent);
      }
    }
  }

  /** Runs until each column of each array and log extent is complete. */
  void waitForRedundancy() {
    for (int seconds = 0; ; seconds++) {
      Optional<String> incompleteColumn = findIncompleteColumn();
      if (incompleteColumn.isEmpty()) {
        return;
      }
      Invariant.REDUNDANCY_RETURNS.check(
          seconds < REPAIR_TIMEOUT_SECONDS, incompleteColumn::orElseThrow);
      cluster.events.runFor(SECONDS.toNanos(1));
    }
  }

  /** The shard must have become idle after a key rotation that followed {@code oldFingerprints}. */
  void checkErasure(LongSet oldFingerprints) {
    int oldestGeneration = cluster.getCommittedDirectory().getOldestKeyGeneration();
    Invariant.OLD_SHARES_ARE_ERASED.check(
        oldestGeneration >= cluster.getKeyring().getCurrentGeneration(),
        () -> "an extent still has key generation " + oldestGeneration);
    // A bitmap fits the processor's cache, and rejects most offsets without a lookup.
    var filter = new BitSet(FILTER_BITS);
    oldFingerprints.forEach(fingerprint -> filter.set((int) fingerprint & (FILTER_BITS - 1)));
    LongPredicate isOld =
        value -> filter.get((int) value & (FILTER_BITS - 1)) && oldFingerprints.contains(value);
    // A search is slow, so it covers one node of each provider.
    for (SimulatedStorageNode node : FaultInjector.drawUnreliableNodes(cluster)) {
      Invariant.OLD_SHARES_ARE_ERASED.check(
          node.searchDisk(isOld).isEmpty(),
          () -> "the disk of " + node.getName() + " has an item from before the rotation");
    }
  }

  /** Describes a column of a referenced extent that lacks an item, if there is one. */
  Optional<String> findIncompleteColumn() {
    var listings = new HashMap<Integer, Map<ExtentChecker.DecodedLabel, Integer>>();
    ShardDirectory directory = cluster.getCommittedDirectory();
    var parts = new ArrayList<ExpectedPart>();
    directory.forEachArray(array -> parts.add(ExpectedPart.of(array)));
    for (RetainedLog log : directory.listWrittenLogs()) {
      LogExtent extent = log.extent();
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        parts.add(
            provider == extent.closingProvider()
                ? new ExpectedPart(
                    extent.name(), extent.layouts().get(provider), log.batchCellCounts().length)
                : ExpectedPart.of(extent.getPadArray(provider)));
      }
    }
    // An extent that is kept for a missing slot outlives its repair, and returned slots wait for
    // it.
    boolean hasMissingSlots = directory.getDamage().countSlots(SlotState.MISSING) > 0;
    parts.removeIf(
        part -> hasMissingSlots && directory.getDamage().isSuperseded(part.name().counter()));
    for (ExpectedPart part : parts) {
      var id =
          new ExtentChecker.DecodedLabel(
              part.name().epoch(), part.name().counter(), ArrayLabels.EXTENT_INDEX);
      for (int nodeId : part.layout().nodeIds()) {
        StorageMember node = cluster.storageNodes.get(nodeId - 1).getMember();
        int itemCount =
            listings.computeIfAbsent(nodeId, _ -> listItemCounts(node)).getOrDefault(id, 0);
        // The extent may have been released during the listings.
        if (itemCount < part.itemCount() && directory.isReferenced(id.epoch(), id.counter())) {
          return Optional.of(node.name() + " has " + itemCount + " items of " + part);
        }
      }
    }
    return Optional.empty();
  }

  /** {@code itemCount} is that of each column. */
  private record ExpectedPart(ExtentName name, Layout layout, int itemCount) {
    static ExpectedPart of(StoredArray array) {
      int stripeSlots = StoredArray.ITEM_SLOTS * array.layout().width();
      return new ExpectedPart(array.name(), array.layout(), array.slotCount() / stripeSlots);
    }
  }

  private Map<ExtentChecker.DecodedLabel, Integer> listItemCounts(StorageMember node) {
    var responses = new ArrayList<Response>();
    long owner = cluster.extents.getLabels(node.provider()).getOwner();
    transport.send(node, new Request.ListExtents(owner), LISTING_TIMEOUT_NANOS, responses::add);
    cluster.events.runUntil(2 * LISTING_TIMEOUT_NANOS, () -> !responses.isEmpty());
    if (!(responses.getFirst() instanceof Response.Extents listing)) {
      throw new IllegalStateException(node.name() + " answered a listing with " + responses);
    }
    var itemCounts = new LinkedHashMap<ExtentChecker.DecodedLabel, Integer>();
    for (Response.ExtentSummary summary : listing.extents()) {
      itemCounts.put(
          cluster.extents.decodeLabel(node.provider(), summary.extent()), summary.shareCount());
    }
    return itemCounts;
  }
}
