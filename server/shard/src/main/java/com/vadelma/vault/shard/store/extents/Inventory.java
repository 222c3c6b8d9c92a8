package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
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
 * <p>A listing is untrusted. Listeners see only the extents that the directory has committed, and
 * {@link RollbackDetector} judges the others.
 */
public final class Inventory {
  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);

  public static final long LISTING_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The most nodes without an extent of this shard that are listed in one period, round-robin. */
  private static final int MAX_UNUSED_NODES_PER_PERIOD = 16;

  /** With the period, limits the listings of a node that keeps restarting or rejecting them. */
  private static final int VERIFICATION_BURST = 8;

  private static final Duration VERIFICATION_PERIOD = Duration.ofMillis(250);

  /** With the period, keeps a node that reports false restarts from stopping the log. */
  private static final int LOG_PAD_DROP_BURST = 8;

  private static final Duration LOG_PAD_DROP_PERIOD = Duration.ofMinutes(1);

  /**
   * A listing is cut off after this many extents more than the directory has, which bounds its time
   * on the shard thread. The rest count as missing until the garbage before them is deleted.
   */
  private static final int MAX_SURPLUS_EXTENTS = 1 << 16;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Proposer proposer;
  private final RollbackDetector rollbackDetector;
  private final StripeIndex stripeIndex;
  private final NodeRateLimit verificationLimit;
  private final NodeRateLimit logPadDropLimit;
  private final IntSet nodesBeingListed = new IntOpenHashSet();
  private final Set<Copy> incompleteCopies = new HashSet<>();
  private final Set<ExtentPart> degradedParts = new HashSet<>();
  private final List<BiConsumer<StorageNode, Listing>> listeners = new ArrayList<>();
  private Set<ExtentPart> unreachableParts = Set.of();
  private ObjIntConsumer<Extent> degradationListener = (_, _) -> {};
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
  public record Listing(
      Map<ItemId, Integer> shareCounts, Map<ItemId, Long> labelDigests, LongSet closedExtents) {}

  /**
   * Creates an inventory. {@code isUnknownBackup} selects backup extents newer than the directory.
   */
  public Inventory(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Proposer proposer,
      Predicate<ItemId> isUnknownBackup) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.proposer = proposer;
    rollbackDetector = new RollbackDetector(context, nodes, keys, isUnknownBackup);
    stripeIndex = new StripeIndex(keys);
    verificationLimit = new NodeRateLimit(context, VERIFICATION_BURST, VERIFICATION_PERIOD);
    logPadDropLimit = new NodeRateLimit(context, LOG_PAD_DROP_BURST, LOG_PAD_DROP_PERIOD);
  }

  /** Returns where the pieces of striped extents belong. */
  public StripeIndex getStripeIndex() {
    return stripeIndex;
  }

  public void addListener(BiConsumer<StorageNode, Listing> listener) {
    listeners.add(listener);
  }

  void setDegradationListener(ObjIntConsumer<Extent> listener) {
    degradationListener = listener;
  }

  public boolean hasFoundUnknownExtent() {
    return rollbackDetector.hasFoundUnknownExtent();
  }

  public boolean isRecoveryRequired() {
    return rollbackDetector.isRecoveryRequired();
  }

  /** Returns whether enough nodes were listed to notice an empty or old directory. */
  public boolean hasCheckedProviders() {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageNode> members = nodes.getNodes(provider);
      long verifiedCount = members.stream().filter(this::isChecked).count();
      boolean allAnswered =
          members.stream().allMatch(node -> isChecked(node) || !node.isReachable());
      if (verifiedCount * 2 <= members.size() && (verifiedCount == 0 || !allAnswered)) {
        return false;
      }
    }
    return !hasFoundUnknownExtent();
  }

  private boolean isChecked(StorageNode node) {
    return node.isVerified() && !rollbackDetector.isAwaitingProof(node);
  }

  public boolean isIncomplete(long extentNumber, int nodeId) {
    return incompleteCopies.contains(new Copy(extentNumber, nodeId));
  }

  /** Returns whether no new page may have its share at {@code provider} in this extent. */
  public boolean isDegraded(long extentNumber, int provider) {
    return !degradedParts.isEmpty()
        && degradedParts.contains(new ExtentPart(extentNumber, provider));
  }

  public void markIncomplete(Extent extent, StorageNode node) {
    incompleteCopies.add(new Copy(extent.getNumber(), node.getId()));
    if (!hasCompleteQuorum(extent, node.getProvider())) {
      markDegraded(extent, node.getProvider());
    }
  }

  /**
   * Returns whether a quorum of the extent's nodes at {@code provider} is not known to lack shares.
   */
  private boolean hasCompleteQuorum(Extent extent, int provider) {
    int[] replicas = extent.getReplicas(provider);
    return nodes.findNodes(replicas).stream()
            .filter(replica -> !isIncomplete(extent.getNumber(), replica.getId()))
            .count()
        >= nodes.getRedundancy(Layout.of(extent, provider)).getWriteQuorum();
  }

  public void markDegraded(Extent extent, int provider) {
    long number = extent.getNumber();
    if (extent.getWrappedSeed() != null && degradedParts.add(new ExtentPart(number, provider))) {
      proposer.enqueueCommand(new Command.DropPads(number, provider));
      degradationListener.accept(extent, provider);
    }
  }

  /**
   * Marks the node's copies of open extents as incomplete, and lists it. Their share counts cannot
   * show a loss, because batches are still adding to them.
   *
   * <p>It also drops the log pads at the node's provider. A log batch awaits only one reply from
   * there, so the node's peers may have lost their disks unnoticed.
   */
  public void onNodeRestarted(StorageNode node, LongSet extentsInUse) {
    int provider = node.getProvider();
    boolean dropsLogPads = logPadDropLimit.tryCountEvent(node);
    for (long number : extentsInUse) {
      Extent extent = context.pages.findExtent(number);
      if (extent == null) {
        continue;
      }
      if (isStoredOn(extent, node)) {
        markIncomplete(extent, node);
      }
      ExtentFormat format = extent.getFormat();
      if (dropsLogPads && format.isLog() && format.logProvider() != provider) {
        markDegraded(extent, provider);
      }
    }
    verifyNode(node);
  }

  /** Spreads the listings of one period over that period, and forgets released extents. */
  public void listNodes() {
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
            if (node.isReachable()) {
              listNode(node);
            }
          });
    }
  }

  /**
   * Drops the pads that were unreadable at two consecutive calls while pages could be written,
   * since a page on them would be unreadable too. Requiring two calls keeps the pad pool while
   * nodes return one by one after an outage.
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
    return countReadableCopies(extent, provider)
        >= nodes.getRedundancy(Layout.of(extent, provider)).width();
  }

  /** Returns whether the extent would be readable at {@code provider} without one more node. */
  public boolean hasReadableQuorum(Extent extent, int provider) {
    return countReadableCopies(extent, provider)
        >= nodes.getRedundancy(Layout.of(extent, provider)).getWriteQuorum();
  }

  private long countReadableCopies(Extent extent, int provider) {
    return nodes.findNodes(extent.getReplicas(provider)).stream()
        .filter(node -> node.isReachable() && !isIncomplete(extent.getNumber(), node.getId()))
        .count();
  }

  /** Returns, by node id, the number of extents of which the directory places a copy there. */
  public Int2IntMap countExtentsByNode() {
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
  public void listUnverifiedNodes() {
    nodes.getNodes().stream()
        .filter(node -> node.isReachable() && !node.isVerified())
        .forEach(this::verifyNode);
  }

  private void verifyNode(StorageNode node) {
    if (!nodesBeingListed.contains(node.getId()) && verificationLimit.tryCountEvent(node)) {
      listNode(node);
    }
  }

  private void listNode(StorageNode node) {
    if (!nodesBeingListed.add(node.getId())) {
      return;
    }
    var expectedCounts = new Long2IntOpenHashMap();
    var closedExtents = new LongOpenHashSet();
    Set<Label> extentsBeingWritten = Set.copyOf(node.getExtentsBeingWritten());
    for (Extent extent : findExtentsOf(node)) {
      expectedCounts.put(extent.getNumber(), StripeIndex.countPieces(extent, node));
      if (extent.getState() != Extent.State.OPEN) {
        closedExtents.add(extent.getNumber());
      }
    }
    nodes.sendRequest(
        node,
        new Request.ListExtents(keys.getOwner(node.getProvider())),
        response -> {
          nodesBeingListed.remove(node.getId());
          if (response instanceof Response.Extents extents) {
            // Skips the extents with an unanswered put, which the listing may overtake; the put's
            // answer shows whether the copy is complete. A restarted node's are still checked,
            // because that answer says nothing about the shares from before the restart.
            for (Label label : extentsBeingWritten) {
              ItemId id = keys.decodeExtentLabel(node.getProvider(), label);
              if (node.isVerified() && id.kind() == ItemId.KIND_DATA) {
                expectedCounts.remove(id.sequence());
                closedExtents.remove(id.sequence());
              }
            }
            checkListing(node, decodeListing(node, extents, closedExtents), expectedCounts);
          }
          node.countDeferredAcknowledgements();
        });
  }

  private Listing decodeListing(StorageNode node, Response.Extents extents, LongSet closedExtents) {
    var labelDigests = new LinkedHashMap<ItemId, Long>();
    var shareCounts = new LinkedHashMap<ItemId, Integer>();
    var unknownExtents = new HashSet<ItemId>();
    List<Response.ExtentSummary> summaries = extents.extents();
    int maxCount = context.pages.getExtents().size() + MAX_SURPLUS_EXTENTS;
    for (Response.ExtentSummary summary :
        summaries.subList(0, Math.min(maxCount, summaries.size()))) {
      ItemId id = keys.decodeExtentLabel(node.getProvider(), summary.extent());
      if (!id.isExtentOf(context.shard)) {
        reportInventedExtent(node);
      } else if (rollbackDetector.isUnknownExtent(id)) {
        unknownExtents.add(id);
      } else {
        shareCounts.put(id, summary.shareCount());
        labelDigests.put(id, summary.labelDigest());
      }
    }
    rollbackDetector.checkUnknownExtents(node, unknownExtents);
    return new Listing(shareCounts, labelDigests, closedExtents);
  }

  private void reportInventedExtent(StorageNode node) {
    if (!node.isSuspect()) {
      node.markSuspect();
      LOG.warn(
          "Shard {}: node {} lists extents that no gateway wrote; replace the node.",
          context.shard,
          node.getMember().name());
    }
  }

  private void checkListing(StorageNode node, Listing listing, Long2IntMap expectedCounts) {
    if (hasFoundUnknownExtent()) {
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
    node.markVerified();
    listeners.forEach(listener -> listener.accept(node, listing));
  }

  Content getContent(Listing listing, Extent extent) {
    ItemId id = keys.toItemId(extent);
    return new Content(
        listing.shareCounts().getOrDefault(id, 0), listing.labelDigests().getOrDefault(id, 0L));
  }

  /** Returns the extents of which the directory places a copy on {@code node}. */
  List<Extent> findExtentsOf(StorageNode node) {
    return context.pages.getExtents().stream().filter(extent -> isStoredOn(extent, node)).toList();
  }

  private static boolean isStoredOn(Extent extent, StorageNode node) {
    return Arrays.stream(extent.getReplicas(node.getProvider())).anyMatch(id -> id == node.getId());
  }
}
