package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ExtentPart.Content;
import com.vadelma.vault.shard.store.extents.ExtentPart.Copy;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what a node lists with what the directory says that it holds, in slices.
 *
 * <p>A listing is untrusted. The listener sees only the extents that the directory has committed,
 * and {@link RollbackDetector} judges the others.
 */
final class ListingChecker {
  private static final Logger LOG = LoggerFactory.getLogger(ListingChecker.class);

  static final int EXTENTS_PER_SLICE = 128;

  /**
   * A listing is cut off after this many extents more than the directory has, which bounds its
   * cost. The rest count as missing until the garbage before them is deleted.
   */
  private static final int MAX_SURPLUS_EXTENTS = 1 << 16;

  /** Receives the results of the checks. */
  interface Listener {
    /** The node lists fewer shares of {@code extent} than were committed. */
    void onSharesMissing(Extent extent, StorageNode node);

    /** What is known about a copy of {@code part} has changed. */
    void onCopyChanged(ExtentPart part);

    /** The whole listing has been checked, and the node is verified. */
    void onNodeListed(StorageNode node, Inventory.Listing listing);
  }

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final CopyIndex index;
  private final StripeIndex stripeIndex;
  private final RollbackDetector rollbackDetector;
  private final Listener listener;
  final ListingScreen screen;
  private final Set<StorageNode> nodesWithUnansweredListing = new HashSet<>();
  private final Int2IntOpenHashMap restartCountsByNodeId = new Int2IntOpenHashMap();

  ListingChecker(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      CopyIndex index,
      StripeIndex stripeIndex,
      RollbackDetector rollbackDetector,
      Listener listener) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.index = index;
    this.stripeIndex = stripeIndex;
    this.rollbackDetector = rollbackDetector;
    this.listener = listener;
    screen = new ListingScreen(context, keys, rollbackDetector);
  }

  /** Lists {@code node}, and runs {@code onEnded} once the check has succeeded or failed. */
  void checkNode(StorageNode node, Runnable onEnded) {
    nodes.sendRequest(
        node,
        new Request.ListExtents(keys.getOwner(node.getProvider())),
        new Check(node, onEnded)::handleResponse);
  }

  /** Returns whether the last listing of {@code node} ended without a reply. */
  boolean hasUnansweredListing(StorageNode node) {
    return nodesWithUnansweredListing.contains(node);
  }

  /** Aborts the check of an earlier incarnation's listing, which must not verify the new one. */
  void onNodeRestarted(StorageNode node) {
    restartCountsByNodeId.addTo(node.getId(), 1);
  }

  /** One listing, and what the node had to hold when it was asked. */
  private final class Check {
    private final StorageNode node;
    private final Runnable onEnded;
    private final long indexVersion = index.getVersion();
    private final Long2IntMap openExtentPieceCounts = new Long2IntOpenHashMap();
    private final Set<Label> extentsBeingWritten;
    private final LongSet skippedExtents = new LongOpenHashSet();
    private final Long2ObjectMap<Content> contents;
    private final Map<ItemId, Integer> backupShareCounts = new LinkedHashMap<>();
    private final List<ItemId> surplusExtents = new ArrayList<>();
    private final Set<ItemId> unknownExtents = new HashSet<>();
    private int restartCount;

    Check(StorageNode node, Runnable onEnded) {
      this.node = node;
      this.onEnded =
          () -> {
            screen.onCheckEnded(node);
            onEnded.run();
          };
      extentsBeingWritten = Set.copyOf(node.getExtentsBeingWritten());
      Long2ObjectMap<ExtentPart> parts = index.getPartsOn(node.getId());
      contents = new Long2ObjectOpenHashMap<>(parts.size());
      for (Extent extent : index.getOpenExtents()) {
        if (parts.containsKey(extent.getNumber())) {
          openExtentPieceCounts.put(extent.getNumber(), StripeIndex.countPieces(extent, node));
        }
      }
    }

    void handleResponse(Response response) {
      if (response instanceof Response.Unreachable) {
        nodesWithUnansweredListing.add(node);
      } else {
        nodesWithUnansweredListing.remove(node);
      }
      if (!(response instanceof Response.Extents listing)) {
        onEnded.run();
        return;
      }
      restartCount = restartCountsByNodeId.get(node.getId());
      // Skips the extents with an unanswered put, which the listing may overtake; the put's answer
      // shows whether the copy is complete. A restarted node's are still checked, because that
      // answer says nothing about the shares from before the restart.
      for (Label label : extentsBeingWritten) {
        ItemId id = keys.decodeExtentLabel(node.getProvider(), label);
        if (node.isVerified() && id.kind() == ItemId.KIND_DATA) {
          skippedExtents.add(id.sequence());
        }
      }
      List<ExtentSummary> summaries = listing.extents();
      int maxCount = index.getExtentCount() + MAX_SURPLUS_EXTENTS;
      List<ExtentSummary> accepted = summaries.subList(0, Math.min(maxCount, summaries.size()));
      screen.screenListing(node, accepted, this::scheduleSlice, () -> decodeSlice(accepted, 0));
    }

    private void decodeSlice(List<ExtentSummary> summaries, int startIndex) {
      int endIndex = Math.min(summaries.size(), startIndex + EXTENTS_PER_SLICE);
      summaries.subList(startIndex, endIndex).forEach(this::decodeSummary);
      if (endIndex < summaries.size()) {
        scheduleSlice(() -> decodeSlice(summaries, endIndex));
        return;
      }
      rollbackDetector.checkUnknownExtents(node, unknownExtents);
      if (rollbackDetector.hasFoundUnknownExtent()) {
        onEnded.run();
      } else {
        compareSlice(0);
      }
    }

    private void decodeSummary(ExtentSummary summary) {
      ItemId id = keys.decodeExtentLabel(node.getProvider(), summary.extent());
      if (!id.isExtentOf(context.shard)) {
        reportInventedExtent();
      } else if (rollbackDetector.isUnknownExtent(id)) {
        unknownExtents.add(id);
      } else if (id.kind() == ItemId.KIND_BACKUP) {
        backupShareCounts.put(id, summary.shareCount());
        rollbackDetector.recordBackupHolder(id, node);
      } else {
        ExtentPart part = index.findPart(id.sequence(), node.getProvider());
        if (part == null
            || part.findCopy(node.getId()) == null
            || part.extent.getEpoch() != id.epoch()) {
          surplusExtents.add(id);
        } else {
          contents.put(id.sequence(), new Content(summary.shareCount(), summary.labelDigest()));
        }
      }
    }

    private void reportInventedExtent() {
      if (!node.isSuspect()) {
        node.markSuspect();
        LOG.warn(
            "Shard {}: node {} lists extents that no gateway wrote; replace the node.",
            context.shard,
            node.getMember().name());
      }
    }

    private void compareSlice(long firstNumber) {
      int count = 0;
      for (ExtentPart part : index.getPartsOn(node.getId()).tailMap(firstNumber).values()) {
        if (count++ == EXTENTS_PER_SLICE) {
          scheduleSlice(() -> compareSlice(part.extent.getNumber()));
          return;
        }
        compareCopy(part);
      }
      node.markVerified();
      listener.onNodeListed(node, new Inventory.Listing(backupShareCounts, surplusExtents));
      onEnded.run();
    }

    private void compareCopy(ExtentPart part) {
      long number = part.extent.getNumber();
      Copy copy = part.findCopy(node.getId());
      if (copy == null || skippedExtents.contains(number)) {
        return;
      }
      Content content = contents.getOrDefault(number, Content.EMPTY);
      boolean wasClosed = copy.closedVersion <= indexVersion;
      // A copy that the directory has named since the node was asked is expected to have 0 pieces.
      int expectedCount =
          wasClosed
              ? StripeIndex.countPieces(part.extent, node)
              : openExtentPieceCounts.get(number);
      boolean hasChanged = wasClosed && recordContent(part, copy, content);
      if (content.shareCount() < expectedCount) {
        listener.onSharesMissing(part.extent, node);
      } else if (wasClosed && (hasChanged || copy.isIncomplete)) {
        copy.isIncomplete = false;
        listener.onCopyChanged(part);
      }
    }

    /** Returns whether anything new is known about {@code copy}. */
    private boolean recordContent(ExtentPart part, Copy copy, Content content) {
      boolean hasChanged = !content.equals(copy.listedContent);
      if (hasChanged) {
        copy.listedContent = content;
      }
      if (copy.expectedDigest == null && part.getLayout().isStriped()) {
        stripeIndex
            .findLabelDigest(part.extent, part.provider, part.copies.indexOf(copy))
            .ifPresent(digest -> copy.expectedDigest = digest);
        hasChanged |= copy.expectedDigest != null;
      }
      return hasChanged;
    }

    private void scheduleSlice(Runnable slice) {
      context.schedule(
          screen.reserveSlice(node),
          () -> (restartCountsByNodeId.get(node.getId()) == restartCount ? slice : onEnded).run());
    }
  }
}
