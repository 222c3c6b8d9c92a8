package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.Inventory.Content;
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
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which copies of closed extents need repair.
 *
 * <p>Shares of failed rounds can hide a gap from the committed count, but not from a peer's
 * listing. They may also have too few pieces to be rebuilt, so listings need not converge. A copy
 * that differs from a peer's is therefore recopied once and then checked label by label.
 */
public final class CopyChecker {
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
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
  }

  public void onNodeListed(StorageNode node, Inventory.Listing listing) {
    NodeContents contents = getContents(node.getId());
    contents.listed.clear();
    for (long number : listing.closedExtents()) {
      Extent extent = context.pages.findExtent(number);
      if (extent != null) {
        contents.listed.put(number, inventory.getContent(listing, extent));
      }
    }
    contents.complete.keySet().retainAll(contents.listed.keySet());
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

  /** Tells {@code callback} whether {@code node} lists every committed share of {@code extent}. */
  void checkCopy(Extent extent, StorageNode node, BooleanConsumer callback) {
    int provider = node.getProvider();
    nodes.sendRequest(
        node,
        new Request.ListLabels(keys.computeExtentLabel(provider, extent)),
        response ->
            callback.accept(
                response instanceof Response.Labels listing
                    && extent.getState() != Extent.State.RELEASED
                    && checkLabels(extent, node, listing.labels())));
  }

  private boolean checkLabels(Extent extent, StorageNode node, List<Label> labels) {
    boolean isComplete =
        labels.size() <= extent.getCapacity()
            && hasAllShares(extent, node.getProvider(), new HashSet<>(labels));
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

  private boolean hasAllShares(Extent extent, int provider, Set<Label> labels) {
    return IntStream.range(0, extent.getCapacity())
        .filter(offset -> extent.hasShare(offset, provider))
        .mapToObj(offset -> Slots.of(extent.getNumber(), offset))
        .allMatch(slot -> labels.contains(keys.computeShareLabel(provider, extent, slot)));
  }

  private @Nullable Content findListedContent(Extent extent, int nodeId) {
    return getContents(nodeId).listed.get(extent.getNumber());
  }

  private NodeContents getContents(int nodeId) {
    return contentsByNodeId.computeIfAbsent(nodeId, _ -> new NodeContents());
  }
}
