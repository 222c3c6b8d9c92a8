package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.Inventory.Content;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which copies of closed extents need repair.
 *
 * <p>Shares of failed rounds can hide a gap from the committed count, but not from a peer's
 * listing. They may also have too few pieces to be rebuilt, so listings need not converge. A copy
 * that differs from a peer's is therefore recopied once and then checked label by label. The nodes
 * of a stripe hold different labels, so each is compared with the labels of its column instead.
 */
public final class CopyChecker {
  /**
   * Bounds the labels that one listing makes the shard thread compute, plus those of one extent.
   */
  private static final int MAX_INDEXED_SLOTS_PER_LISTING = 8192;

  /** A node can have held every column of an extent in turn, and a row has at least one share. */
  private static final int MAX_PIECES_PER_SLOT = 1 + StripeCode.PARITY_COUNT;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final StripeIndex stripeIndex;
  private final Int2ObjectMap<NodeContents> contentsByNodeId = new Int2ObjectOpenHashMap<>();

  /** The contents of one node's closed extents, by extent number. */
  private static final class NodeContents {
    /** The contents in the node's latest listing. */
    final Long2ObjectMap<Content> listed = new Long2ObjectOpenHashMap<>();

    /** The contents with which a check of labels found every committed share. */
    final Long2ObjectMap<Content> complete = new Long2ObjectOpenHashMap<>();
  }

  public CopyChecker(
      LeaderContext context, StorageNodes nodes, ShardKeys keys, Inventory inventory) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    stripeIndex = inventory.getStripeIndex();
  }

  public void onNodeListed(StorageNode node, Inventory.Listing listing) {
    NodeContents contents = getContents(node.getId());
    contents.listed.clear();
    int indexedSlotCount = 0;
    for (long number : listing.closedExtents()) {
      Extent extent = context.pages.findExtent(number);
      if (extent != null) {
        contents.listed.put(number, inventory.getContent(listing, extent));
        if (indexedSlotCount < MAX_INDEXED_SLOTS_PER_LISTING
            && isIndexable(extent, node.getProvider())) {
          indexedSlotCount += stripeIndex.indexExtent(extent, node.getProvider());
        }
      }
    }
    contents.complete.keySet().retainAll(contents.listed.keySet());
  }

  /** A new leader lists the nodes even before its keyring has caught up with the directory. */
  private boolean isIndexable(Extent extent, int provider) {
    return Layout.of(extent, provider).isStriped() && keys.canOpenAll(List.of(extent));
  }

  /** Returns the number of extents that lack a copy at some provider. */
  public int countBacklog() {
    return (int)
        context.pages.getExtents().stream()
            .filter(extent -> extent.getWrittenSlotCount() > 0 || extent.getPageCount() > 0)
            .filter(
                extent ->
                    IntStream.range(0, Membership.PROVIDER_COUNT)
                        .anyMatch(provider -> lacksCopy(extent, provider)))
            .count();
  }

  /** Returns whether every replica has been listed with all shares. */
  boolean hasAllCopies(Extent extent, int provider) {
    if (isIndexable(extent, provider)) {
      stripeIndex.indexExtent(extent, provider);
    }
    return !lacksCopy(extent, provider)
        && Arrays.stream(extent.getReplicas(provider))
            .allMatch(id -> findListedContent(extent, id) != null);
  }

  boolean lacksCopy(Extent extent, int provider) {
    for (int id : extent.getReplicas(provider)) {
      StorageNode node = nodes.findNode(id);
      if (node == null
          || !node.isReachable()
          || !node.isVerified()
          || node.getMember().draining()
          || needsRecopy(extent, node)) {
        return true;
      }
    }
    return false;
  }

  boolean needsRecopy(Extent extent, StorageNode node) {
    long number = extent.getNumber();
    if (inventory.isIncomplete(number, node.getId())) {
      return true;
    }
    Content content = findListedContent(extent, node.getId());
    if (content == null || content.equals(getContents(node.getId()).complete.get(number))) {
      return false;
    }
    Layout layout = Layout.of(extent, node.getProvider());
    if (layout.isStriped()) {
      return stripeIndex
              .findLabelDigest(extent, node.getProvider(), layout.findColumn(node))
              .orElse(content.labelDigest())
          != content.labelDigest();
    }
    for (int peerId : extent.getReplicas(node.getProvider())) {
      Content peerContent = findListedContent(extent, peerId);
      if (peerContent != null
          && !content.equals(peerContent)
          && !inventory.isIncomplete(number, peerId)) {
        return true;
      }
    }
    return false;
  }

  /** Tells {@code callback} whether {@code node} lists every committed piece of {@code column}. */
  void checkCopy(Extent extent, StorageNode node, int column, BooleanConsumer callback) {
    int provider = node.getProvider();
    nodes.sendRequest(
        node,
        new Request.ListLabels(keys.computeExtentLabel(provider, extent)),
        response ->
            callback.accept(
                response instanceof Response.Labels listing
                    && extent.getState() != Extent.State.RELEASED
                    && checkLabels(extent, node, column, listing.labels())));
  }

  private boolean checkLabels(Extent extent, StorageNode node, int column, List<Label> labels) {
    boolean isComplete =
        labels.size() <= MAX_PIECES_PER_SLOT * extent.getCapacity()
            && streamExpectedLabels(extent, node.getProvider(), column)
                .allMatch(new HashSet<>(labels)::contains);
    if (isComplete) {
      getContents(node.getId()).complete.put(extent.getNumber(), computeContent(labels));
    }
    return isComplete;
  }

  private static Content computeContent(List<Label> labels) {
    long digest = 0;
    for (Label label : labels) {
      digest = label.toggleInDigest(digest);
    }
    return new Content(labels.size(), digest);
  }

  private Stream<Label> streamExpectedLabels(Extent extent, int provider, int column) {
    if (Layout.of(extent, provider).isStriped()) {
      return stripeIndex.listBatches(extent, provider).stream()
          .flatMap(batch -> batch.labels().listLabels(column).stream());
    }
    return IntStream.range(0, extent.getCapacity())
        .filter(offset -> extent.hasShare(offset, provider))
        .mapToObj(offset -> Slots.of(extent.getNumber(), offset))
        .map(slot -> keys.computeShareLabel(provider, extent, slot));
  }

  private @Nullable Content findListedContent(Extent extent, int nodeId) {
    return getContents(nodeId).listed.get(extent.getNumber());
  }

  private NodeContents getContents(int nodeId) {
    return contentsByNodeId.computeIfAbsent(nodeId, _ -> new NodeContents());
  }
}
