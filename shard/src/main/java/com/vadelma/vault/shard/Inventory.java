package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what the nodes hold with what the directory says they hold.
 *
 * <p>A page is built on pads that were written long before. If a provider has lost them since, a
 * store that used them would be acknowledged and unreadable. So a restarted node's acknowledgements
 * count only after its listing has been checked, and the unused pads of an extent are dropped as
 * soon as fewer than a quorum of its copies are complete.
 *
 * <p>Extents are committed before use, so one that the directory has never heard of proves that the
 * directory is empty or old. The leader then refuses to work, which also keeps it from deleting. A
 * deposed leader sees its successor's extents too, so a recovery is requested only after a commit.
 */
final class Inventory {
  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);

  static final long LISTING_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The nodes without an extent of this shard take turns, this many in each period. */
  private static final int MAX_UNUSED_NODES_PER_PERIOD = 16;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Proposer proposer;
  private final IntSet nodesBeingListed = new IntOpenHashSet();
  private final Set<Copy> incompleteCopies = new HashSet<>();
  private final Set<ExtentPart> degradedParts = new HashSet<>();
  private final List<BiConsumer<StorageNode, Listing>> listeners = new ArrayList<>();
  private Set<ExtentPart> unreachableParts = Set.of();
  private Runnable degradationListener = () -> {};
  private boolean foundUnknownExtent;
  private boolean recoveryRequired;
  private int unusedNodeIndex;

  /** What one node holds of one extent. */
  record Content(int shareCount, long labelDigest) {}

  private record Copy(long extentNumber, int nodeId) {}

  private record ExtentPart(long extentNumber, int provider) {}

  /**
   * The extents of this shard, of every kind, that a node holds.
   *
   * @param labelDigests see {@link Response.ExtentSummary}
   * @param closedExtents the node's data extents that took no more writes when it was asked
   */
  record Listing(
      Map<ItemId, Integer> shareCounts, Map<ItemId, Long> labelDigests, LongSet closedExtents) {}

  Inventory(LeaderContext context, StorageNodes nodes, ShardKeys keys, Proposer proposer) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.proposer = proposer;
  }

  void addListener(BiConsumer<StorageNode, Listing> listener) {
    listeners.add(listener);
  }

  void setDegradationListener(Runnable listener) {
    degradationListener = listener;
  }

  boolean hasFoundUnknownExtent() {
    return foundUnknownExtent;
  }

  boolean isRecoveryRequired() {
    return recoveryRequired;
  }

  /** Returns whether enough nodes were listed to notice an empty or old directory. */
  boolean hasCheckedProviders() {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageNode> members = nodes.getNodes(provider);
      long verifiedCount = members.stream().filter(node -> node.verified).count();
      boolean allAnswered = members.stream().allMatch(node -> node.verified || !node.reachable);
      if (verifiedCount * 2 <= members.size() && (verifiedCount == 0 || !allAnswered)) {
        return false;
      }
    }
    return !foundUnknownExtent;
  }

  boolean isIncomplete(long extentNumber, int nodeId) {
    return incompleteCopies.contains(new Copy(extentNumber, nodeId));
  }

  /** Returns whether no new page may have its share at {@code provider} in this extent. */
  boolean isDegraded(long extentNumber, int provider) {
    return !degradedParts.isEmpty()
        && degradedParts.contains(new ExtentPart(extentNumber, provider));
  }

  /**
   * Returns whether all copies at {@code provider} are checked and none is known to lack shares.
   */
  boolean isIntact(long extentNumber, int provider) {
    Extent extent = context.pages.findExtent(extentNumber);
    return extent != null
        && !isDegraded(extentNumber, provider)
        && nodes.findNodes(extent.getReplicas(provider)).stream()
            .allMatch(node -> node.verified && !isIncomplete(extentNumber, node.getId()));
  }

  void markIncomplete(Extent extent, StorageNode node) {
    long number = extent.getNumber();
    int provider = node.getProvider();
    incompleteCopies.add(new Copy(number, node.getId()));
    int[] replicas = extent.getReplicas(provider);
    long completeCount =
        nodes.findNodes(replicas).stream()
            .filter(replica -> !isIncomplete(number, replica.getId()))
            .count();
    if (completeCount < nodes.computeQuorum(replicas.length)) {
      markDegraded(extent, provider);
    }
  }

  void markDegraded(Extent extent, int provider) {
    long number = extent.getNumber();
    if (extent.getWrappedSeed() != null && degradedParts.add(new ExtentPart(number, provider))) {
      proposer.enqueue(new Command.DropPads(number, provider));
      degradationListener.run();
    }
  }

  /** Distrusts a node's open extents, whose share counts prove nothing while rounds add to them. */
  void onNodeRestarted(StorageNode node, LongSet extentsInUse) {
    for (Extent extent : findExtentsOf(node)) {
      if (extentsInUse.contains(extent.getNumber())) {
        markIncomplete(extent, node);
      }
    }
    listNode(node);
  }

  /** Spreads the listings of one period over that period, and forgets released extents. */
  void listNodes() {
    incompleteCopies.removeIf(copy -> context.pages.findExtent(copy.extentNumber()) == null);
    degradedParts.removeIf(part -> context.pages.findExtent(part.extentNumber()) == null);
    dropUnreachablePads();
    Int2IntMap extentCounts = countExtentsByNode();
    var dueNodes = new ArrayList<StorageNode>();
    var unusedNodes = new ArrayList<StorageNode>();
    for (StorageNode node : nodes.getNodes()) {
      (extentCounts.containsKey(node.getId()) ? dueNodes : unusedNodes).add(node);
    }
    for (int count = Math.min(MAX_UNUSED_NODES_PER_PERIOD, unusedNodes.size());
        count > 0;
        count--) {
      unusedNodeIndex = (unusedNodeIndex + 1) % unusedNodes.size();
      dueNodes.add(unusedNodes.get(unusedNodeIndex));
    }
    for (int index = 0; index < dueNodes.size(); index++) {
      StorageNode node = dueNodes.get(index);
      context.schedule(
          LISTING_PERIOD_NANOS * index / dueNodes.size(),
          () -> {
            if (node.reachable) {
              listNode(node);
            }
          });
    }
  }

  /**
   * Drops the pads that were unreadable at two consecutive calls while pages could be written. A
   * page on them would be unreadable too. The delay spares the pool when nodes return one by one.
   */
  private void dropUnreachablePads() {
    Set<ExtentPart> previousParts = unreachableParts;
    unreachableParts = new HashSet<>();
    if (!nodes.isWritable()) {
      return;
    }
    for (Extent extent : context.pages.getExtents()) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        if (extent.getWrappedSeed() != null && !isReadable(extent, provider)) {
          var part = new ExtentPart(extent.getNumber(), provider);
          unreachableParts.add(part);
          if (previousParts.contains(part)) {
            markDegraded(extent, provider);
          }
        }
      }
    }
  }

  private boolean isReadable(Extent extent, int provider) {
    return nodes.findNodes(extent.getReplicas(provider)).stream()
            .filter(node -> node.reachable && !isIncomplete(extent.getNumber(), node.getId()))
            .count()
        >= context.code.getDataPieceCount();
  }

  /** Returns, by node id, the number of extents of which the directory places a copy there. */
  Int2IntMap countExtentsByNode() {
    var counts = new Int2IntOpenHashMap();
    for (Extent extent : context.pages.getExtents()) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        for (int id : extent.getReplicas(provider)) {
          counts.addTo(id, 1);
        }
      }
    }
    return counts;
  }

  /** Lists the reachable nodes whose check failed or has not begun. */
  void listUnverifiedNodes() {
    nodes.getNodes().stream()
        .filter(node -> node.reachable && !node.verified)
        .forEach(this::listNode);
  }

  private void listNode(StorageNode node) {
    if (!nodesBeingListed.add(node.getId())) {
      return;
    }
    var expectedCounts = new Long2IntOpenHashMap();
    var closedExtents = new LongOpenHashSet();
    Set<Label> extentsBeingWritten = Set.copyOf(node.extentsBeingWritten);
    for (Extent extent : findExtentsOf(node)) {
      expectedCounts.put(extent.getNumber(), extent.getWrittenSlotCount());
      if (extent.getState() != Extent.State.OPEN) {
        closedExtents.add(extent.getNumber());
      }
    }
    nodes.send(
        node,
        new Request.ListExtents(keys.getOwner(node.getProvider())),
        response -> {
          nodesBeingListed.remove(node.getId());
          if (response instanceof Response.Extents extents) {
            // The listing may overtake a slow put, whose own answer tells whether the copy is
            // complete. That answer says nothing about the shares from before a restart.
            for (Label label : extentsBeingWritten) {
              ItemId id = keys.decodeExtentLabel(node.getProvider(), label);
              if (node.verified && id.kind() == ItemId.KIND_DATA) {
                expectedCounts.remove(id.sequence());
                closedExtents.remove(id.sequence());
              }
            }
            checkListing(node, decodeListing(node, extents, closedExtents), expectedCounts);
          }
          var deferred = List.copyOf(node.deferredAcknowledgements);
          node.deferredAcknowledgements.clear();
          deferred.forEach(Runnable::run);
        });
  }

  private Listing decodeListing(StorageNode node, Response.Extents extents, LongSet closedExtents) {
    var labelDigests = new LinkedHashMap<ItemId, Long>();
    var shareCounts = new LinkedHashMap<ItemId, Integer>();
    for (Response.ExtentSummary summary : extents.extents()) {
      ItemId id = keys.decodeExtentLabel(node.getProvider(), summary.extent());
      if (id.shard() == context.environment.shard()) {
        shareCounts.put(id, summary.shareCount());
        labelDigests.put(id, summary.labelDigest());
      }
    }
    return new Listing(shareCounts, labelDigests, closedExtents);
  }

  private void checkListing(StorageNode node, Listing listing, Long2IntMap expectedCounts) {
    if (!foundUnknownExtent
        && listing.shareCounts().keySet().stream().anyMatch(this::isUnknownExtent)) {
      foundUnknownExtent = true;
      context.barrier.awaitCommit(() -> requestRecovery(node));
    }
    if (foundUnknownExtent) {
      return;
    }
    for (Extent extent : findExtentsOf(node)) {
      long number = extent.getNumber();
      if (!expectedCounts.containsKey(number)) {
        continue;
      }
      if (getContent(listing, extent).shareCount() < expectedCounts.get(number)) {
        markIncomplete(extent, node);
      } else if (listing.closedExtents().contains(number)) {
        incompleteCopies.remove(new Copy(number, node.getId()));
      }
    }
    node.verified = true;
    listeners.forEach(listener -> listener.accept(node, listing));
  }

  private void requestRecovery(StorageNode node) {
    recoveryRequired = true;
    LOG.error(
        "Shard {}: node {} holds extents that are newer than the directory. If the gateways'"
            + " disks were lost or restored, run `vadelma recover`.",
        context.environment.shard(),
        node.member.name());
  }

  Content getContent(Listing listing, Extent extent) {
    var id =
        new ItemId(
            ItemId.KIND_DATA, context.environment.shard(), extent.getEpoch(), extent.getNumber());
    return new Content(
        listing.shareCounts().getOrDefault(id, 0), listing.labelDigests().getOrDefault(id, 0L));
  }

  private boolean isUnknownExtent(ItemId id) {
    if (id.kind() == ItemId.KIND_BACKUP) {
      return BackupName.fromItemId(id).position() > context.backupTail.getPosition();
    }
    Extent extent = context.pages.findExtent(id.sequence());
    return id.kind() == ItemId.KIND_DATA
        && (id.sequence() >= context.pages.getNextExtentNumber()
            || (extent != null && extent.getEpoch() != id.epoch()));
  }

  /** Returns the extents of which the directory places a copy on {@code node}. */
  List<Extent> findExtentsOf(StorageNode node) {
    return context.pages.getExtents().stream()
        .filter(
            extent ->
                Arrays.stream(extent.getReplicas(node.getProvider()))
                    .anyMatch(id -> id == node.getId()))
        .toList();
  }
}
