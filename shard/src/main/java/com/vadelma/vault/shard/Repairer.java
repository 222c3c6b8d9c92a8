package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.Inventory.Content;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings each extent back to a full set of copies. Nodes copy shares from their peers; the leader
 * only says which, so repair cannot bring back an extent that the directory has released.
 *
 * <p>A replica that holds fewer shares than were committed, or lacks one of a peer, is refilled.
 * One that drains, has left or stays away is replaced by a spare node of the same operator, which
 * receives its copy before the directory names it. If the sources of a share disagree, only a
 * gateway can tell which is authentic, so the sweep rewrites the extent.
 */
final class Repairer {
  private static final long REPAIR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final int MAX_REPAIRS = 16;
  private static final int MAX_REPAIRS_PER_NODE = 2;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final Proposer proposer;
  private final Consumer<Extent> onForgeryFound;

  /** By node id, the contents of its closed extents in its latest listing. */
  private final Int2ObjectMap<Long2ObjectMap<Content>> listedContents =
      new Int2ObjectOpenHashMap<>();

  private final Set<Task> running = new HashSet<>();

  /** Tasks that are not repeated before their node has been listed again. */
  private final Set<Task> attempted = new HashSet<>();

  /** Under erasure coding, the contents in which a refilled node held every committed share. */
  private final Map<Task, Content> completeContents = new HashMap<>();

  private record Task(long extentNumber, StorageNode target) {}

  Repairer(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      Proposer proposer,
      Consumer<Extent> onForgeryFound) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    this.proposer = proposer;
    this.onForgeryFound = onForgeryFound;
  }

  void onNodeListed(StorageNode node, Inventory.Listing listing) {
    var contents = new Long2ObjectOpenHashMap<Content>();
    for (long number : listing.closedExtents()) {
      Extent extent = context.pages.findExtent(number);
      if (extent != null) {
        contents.put(number, inventory.getContent(listing, extent));
      }
    }
    listedContents.put(node.getId(), contents);
    attempted.removeIf(task -> task.target().equals(node));
    completeContents
        .keySet()
        .removeIf(task -> task.target().equals(node) && !contents.containsKey(task.extentNumber()));
  }

  /** Returns the number of extents that lack a copy at some provider. */
  int countBacklog() {
    return (int)
        context.pages.getExtents().stream()
            .filter(extent -> extent.getWrittenSlotCount() > 0 || extent.getPageCount() > 0)
            .filter(
                extent ->
                    IntStream.range(0, Membership.PROVIDER_COUNT)
                        .anyMatch(provider -> lacksCopy(extent, provider)))
            .count();
  }

  /** Returns whether every replica has been listed with all shares and no repair is under way. */
  boolean isFullyReplicated(Extent extent, int provider) {
    return !lacksCopy(extent, provider)
        && !isUnderRepair(extent, provider)
        && Arrays.stream(extent.getReplicas(provider))
            .allMatch(id -> findContent(extent, id) != null);
  }

  private boolean lacksCopy(Extent extent, int provider) {
    List<StorageNode> replicas = nodes.findNodes(extent.getReplicas(provider));
    return replicas.size() < extent.getReplicas(provider).length
        || replicas.stream()
            .anyMatch(
                node ->
                    !node.reachable
                        || !node.verified
                        || node.member.draining()
                        || needsRefill(extent, node));
  }

  /** Starts repairs up to the limits, newest extents first: they hold the pads and live longest. */
  void startRepairs() {
    for (Extent extent : List.copyOf(context.pages.getExtents()).reversed()) {
      for (int provider = 0;
          provider < Membership.PROVIDER_COUNT && running.size() < MAX_REPAIRS;
          provider++) {
        if (extent.getState() != Extent.State.OPEN
            && lacksCopy(extent, provider)
            && !hasBusySources(extent, provider)
            && !isUnderRepair(extent, provider)) {
          repairExtent(extent, provider);
        }
      }
    }
  }

  /** A lost node's extents share a few sources, its ring neighbors, which also serve clients. */
  private boolean hasBusySources(Extent extent, int provider) {
    IntList replicaIds = IntList.of(extent.getReplicas(provider));
    int sharingCount = 0;
    for (Task task : running) {
      Extent other =
          task.target().getProvider() == provider
              ? context.pages.findExtent(task.extentNumber())
              : null;
      if (other != null
          && Arrays.stream(other.getReplicas(provider)).anyMatch(replicaIds::contains)) {
        sharingCount++;
      }
    }
    return sharingCount >= MAX_REPAIRS_PER_NODE;
  }

  private void repairExtent(Extent extent, int provider) {
    int[] replicaIds = extent.getReplicas(provider);
    for (int index = 0; index < replicaIds.length; index++) {
      StorageNode node = nodes.findNode(replicaIds[index]);
      if ((node == null || shouldReplace(node)) && startReplacement(extent, provider, index)) {
        return;
      }
      if (node != null && needsRefill(extent, node) && startRefill(extent, node)) {
        return;
      }
    }
  }

  private boolean startRefill(Extent extent, StorageNode node) {
    if (!isErasureCoded()) {
      return startCopy(extent, node, Runnable::run);
    }
    Consumer<Content> recordContent =
        content -> completeContents.put(new Task(extent.getNumber(), node), content);
    return startCopy(extent, node, endTask -> checkCopy(extent, node, recordContent, endTask));
  }

  private boolean isErasureCoded() {
    return context.code.getDataPieceCount() > 1;
  }

  private boolean shouldReplace(StorageNode node) {
    long awayNanos = node.reachable ? 0 : context.nanoTime() - node.lastReplyNanos;
    return node.member.draining()
        || awayNanos > TimeUnit.SECONDS.toNanos(context.settings.nodeReplacementSeconds());
  }

  private boolean startReplacement(Extent extent, int provider, int replacedIndex) {
    int[] oldIds = extent.getReplicas(provider);
    List<StorageNode> replicas = nodes.findNodes(oldIds);
    if (replicas.isEmpty()) {
      return false;
    }
    var kept = new ArrayList<>(replicas);
    kept.removeIf(node -> node.getId() == oldIds[replacedIndex]);
    List<StorageNode> spares =
        nodes.getNodes(provider).stream()
            .filter(node -> node.getWritePenalty() == 0 && !replicas.contains(node))
            .filter(node -> node.member.operator().equals(replicas.getFirst().member.operator()))
            .toList();
    Optional<StorageNode> spare =
        ReplicaPlacement.chooseNextReplica(spares, kept, context.code, context.random);
    if (spare.isEmpty()) {
      return false;
    }
    int[] newIds = oldIds.clone();
    newIds[replacedIndex] = spare.get().getId();
    var replace = new Command.SetReplicas(extent.getNumber(), provider, newIds);
    // The sources that answered may all lack a share that only the replaced node and one absent
    // node hold. A second such replacement would lose it, so the spare must be complete.
    return startCopy(
        extent,
        spare.get(),
        endTask -> checkCopy(extent, spare.get(), _ -> proposer.enqueue(replace), endTask));
  }

  /** Calls {@code onComplete} if {@code node} lists every committed share, then {@code endTask}. */
  private void checkCopy(
      Extent extent, StorageNode node, Consumer<Content> onComplete, Runnable endTask) {
    int provider = node.getProvider();
    nodes.send(
        node,
        new Request.ListLabels(keys.computeExtentLabel(provider, extent)),
        response -> {
          if (response instanceof Response.Labels listing
              && extent.getState() != Extent.State.RELEASED
              && hasAllShares(extent, provider, new HashSet<>(listing.labels()))) {
            long digest =
                listing.labels().stream().mapToLong(Label::low).reduce(0, (a, b) -> a ^ b);
            onComplete.accept(new Content(listing.labels().size(), digest));
          }
          endTask.run();
        });
  }

  private boolean hasAllShares(Extent extent, int provider, Set<Label> labels) {
    return IntStream.range(0, extent.getCapacity())
        .filter(offset -> extent.hasShare(offset, provider))
        .mapToObj(offset -> Slots.of(extent.getNumber(), offset))
        .allMatch(slot -> labels.contains(keys.computeShareLabel(provider, extent, slot)));
  }

  /** {@code onCopied} receives the action that ends the task, and must run it. */
  private boolean startCopy(Extent extent, StorageNode target, Consumer<Runnable> onCopied) {
    int provider = target.getProvider();
    var task = new Task(extent.getNumber(), target);
    List<Request.Source> sources =
        nodes.findNodes(extent.getReplicas(provider)).stream()
            .filter(
                node ->
                    node.reachable
                        && !node.equals(target)
                        && node.member.kind() == Membership.StorageKind.NATIVE)
            .map(node -> Request.Source.of(node.member))
            .toList();
    boolean targetBusy =
        running.stream().filter(other -> other.target().equals(target)).count()
            >= MAX_REPAIRS_PER_NODE;
    if (sources.isEmpty() || !target.acceptsWrites() || targetBusy || attempted.contains(task)) {
      return false;
    }
    running.add(task);
    var repair =
        new Request.Repair(
            keys.getOwner(provider),
            keys.computeExtentLabel(provider, extent),
            sources,
            context.code.getDataPieceCount(),
            context.code.getRepairRow(target.getId()));
    nodes.send(
        target,
        repair,
        REPAIR_TIMEOUT_NANOS,
        response -> {
          if (response instanceof Response.Rejected rejected
              && rejected.reason().equals(Request.Repair.SOURCES_DISAGREE)) {
            onForgeryFound.accept(extent);
          }
          if (response instanceof Response.Done) {
            context.addCount(ShardMetrics.Counter.EXTENTS_REPAIRED, 1);
            onCopied.accept(() -> endTask(task));
          } else {
            endTask(task);
          }
        });
    return true;
  }

  /** The task ends once a new replica set is applied, so that none is derived from the old. */
  private void endTask(Task task) {
    context.barrier.await(
        () -> {
          running.remove(task);
          attempted.add(task);
          startRepairs();
        });
  }

  private boolean isUnderRepair(Extent extent, int provider) {
    return running.stream()
        .anyMatch(
            task ->
                task.extentNumber() == extent.getNumber()
                    && task.target().getProvider() == provider);
  }

  /**
   * Shares of failed rounds can hide a gap from the committed count, but not from a peer's listing.
   * Under erasure coding such shares may have too few pieces to be rebuilt, so listings need not
   * converge: a node that differs from a peer is refilled and then checked label by label.
   */
  private boolean needsRefill(Extent extent, StorageNode node) {
    Content content = findContent(extent, node.getId());
    if (inventory.isIncomplete(extent.getNumber(), node.getId())) {
      return true;
    }
    if (content == null
        || (isErasureCoded()
            && content.equals(completeContents.get(new Task(extent.getNumber(), node))))) {
      return false;
    }
    for (int peerId : extent.getReplicas(node.getProvider())) {
      Content peerContent = findContent(extent, peerId);
      if (peerContent != null
          && (isErasureCoded()
              ? !content.equals(peerContent) && !inventory.isIncomplete(extent.getNumber(), peerId)
              : content.lacksShareOf(peerContent))) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Content findContent(Extent extent, int nodeId) {
    Long2ObjectMap<Content> contents = listedContents.get(nodeId);
    return contents == null ? null : contents.get(extent.getNumber());
  }
}
