package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.ShareCode;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.ReplicaPlacement;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings each extent back to a full set of copies. Nodes copy or rebuild pieces from their peers;
 * the leader only says which, so repair cannot bring back an extent that the directory has
 * released.
 *
 * <p>A replica in which {@link CopyChecker} finds a gap is recopied. One that drains, has left or
 * stays away is replaced by a spare node of the same operator, which receives its copy before the
 * directory names it. If the sources of a share disagree, only a gateway can tell which is
 * authentic, so the sweep rewrites the extent.
 */
public final class Repairer {
  private static final long REPAIR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /**
   * The most concurrent repairs at a provider. The sources limit the total rate, so more repairs
   * would only slow each other down.
   */
  private static final int MAX_REPAIRS_PER_PROVIDER = 6;

  private static final int MAX_REPAIRS_PER_TARGET = 2;

  /** The sweeps that one node's reports of forgery may start at once, and per erasure deadline. */
  private static final int MAX_FORGERY_SWEEPS = 3;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final CopyChecker checker;
  private final StripeIndex stripeIndex;
  private final Proposer proposer;
  private final Consumer<Extent> onForgeryFound;
  private final Set<Task> running = new HashSet<>();

  /** Tasks that are not repeated before their node has been listed again. */
  private final Set<Task> attempted = new HashSet<>();

  private final NodeRateLimit forgerySweepLimit;

  /** For each node, the next extent number when its last report of a forgery started a sweep. */
  private final Map<StorageNode, Long> sweptExtentLimits = new HashMap<>();

  /**
   * {@code column} is the index that {@code target} has, or will have, among the extent's nodes.
   */
  private record Task(Extent extent, StorageNode target, int column) {}

  public Repairer(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      CopyChecker checker,
      StripeIndex stripeIndex,
      Proposer proposer,
      Consumer<Extent> onForgeryFound) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.checker = checker;
    this.stripeIndex = stripeIndex;
    this.proposer = proposer;
    this.onForgeryFound = onForgeryFound;
    forgerySweepLimit =
        new NodeRateLimit(
            context,
            MAX_FORGERY_SWEEPS,
            Duration.ofSeconds(context.settings.erasureDeadlineSeconds())
                .dividedBy(MAX_FORGERY_SWEEPS));
  }

  public void onNodeListed(StorageNode node) {
    attempted.removeIf(task -> task.target().equals(node));
  }

  /** Returns whether every replica has been listed with all shares and no repair is under way. */
  boolean isFullyReplicated(Extent extent, int provider) {
    return checker.hasAllCopies(extent, provider) && !isUnderRepair(extent, provider);
  }

  public void startRepairs() {
    IntStream.range(0, Membership.PROVIDER_COUNT).forEach(this::startRepairs);
  }

  /**
   * Starts repairs at {@code provider}, newest extent first: new extents hold the unused pads, and
   * the sweep may free old ones before their repair.
   */
  private void startRepairs(int provider) {
    long runningCount = streamRunningTasks(provider).count();
    for (Extent extent : List.copyOf(context.pages.getExtents()).reversed()) {
      if (runningCount < MAX_REPAIRS_PER_PROVIDER
          && extent.getState() != Extent.State.OPEN
          && checker.lacksCopy(extent, provider)
          && !isUnderRepair(extent, provider)
          && startRepair(extent, provider)) {
        runningCount++;
      }
    }
  }

  private boolean startRepair(Extent extent, int provider) {
    int[] replicaIds = extent.getReplicas(provider);
    for (int index = 0; index < replicaIds.length; index++) {
      StorageNode node = nodes.findNode(replicaIds[index]);
      if ((node == null || shouldReplace(node)) && startReplacement(extent, provider, index)) {
        return true;
      }
      if (node != null
          && checker.needsRecopy(extent, node)
          && startCopy(new Task(extent, node, index), null)) {
        return true;
      }
    }
    return false;
  }

  private boolean shouldReplace(StorageNode node) {
    long silentNanos = node.isReachable() ? 0 : context.nanoTime() - node.getLastReplyNanos();
    return node.getMember().draining()
        || silentNanos > TimeUnit.SECONDS.toNanos(context.settings.nodeReplacementSeconds());
  }

  private boolean startReplacement(Extent extent, int provider, int replacedIndex) {
    int[] oldIds = extent.getReplicas(provider);
    List<StorageNode> replicas = nodes.findNodes(oldIds);
    if (replicas.isEmpty()) {
      return false;
    }
    var kept = new ArrayList<>(replicas);
    kept.removeIf(node -> node.getId() == oldIds[replacedIndex]);
    ShareCode code = nodes.getCode(Layout.of(extent, provider));
    List<StorageNode> spares =
        nodes.getNodes(provider).stream()
            .filter(node -> node.getWritePenalty() == 0 && !replicas.contains(node))
            .filter(
                node ->
                    kept.stream()
                        .allMatch(other -> code.canShareExtent(other.getId(), node.getId())))
            .filter(
                node ->
                    node.getMember().operator().equals(replicas.getFirst().getMember().operator()))
            .toList();
    Optional<StorageNode> spare = ReplicaPlacement.chooseSpare(spares, kept, context.random);
    if (spare.isEmpty()) {
      return false;
    }
    int[] newIds = oldIds.clone();
    newIds[replacedIndex] = spare.get().getId();
    var replace = new Command.SetReplicas(extent.getNumber(), provider, newIds);
    // Replaces the node only once the spare is complete. A share may exist only at the replaced
    // node and at an unreachable one, and a second replacement would then lose it.
    return startCopy(new Task(extent, spare.get(), replacedIndex), replace);
  }

  /** Proposes {@code replacement}, if any, once the target holds every committed share. */
  private boolean startCopy(Task task, Command.@Nullable SetReplicas replacement) {
    StorageNode target = task.target();
    if (!target.acceptsWrites()
        || attempted.contains(task)
        || running.stream().filter(other -> other.target().equals(target)).count()
            >= MAX_REPAIRS_PER_TARGET) {
      return false;
    }
    Layout layout = Layout.of(task.extent(), target.getProvider());
    List<StorageNode> peers = listPeers(layout, target);
    if (peers.size() < nodes.getRedundancy(layout).width()) {
      return false;
    }
    running.add(task);
    nodes.sendRequest(
        target,
        createRequest(task, layout, peers),
        REPAIR_TIMEOUT_NANOS,
        response -> handleResponse(task, response, replacement));
    return true;
  }

  private Request createRequest(Task task, Layout layout, List<StorageNode> peers) {
    StorageNode target = task.target();
    int provider = target.getProvider();
    Label extent = keys.computeExtentLabel(provider, task.extent());
    if (!layout.isStriped()) {
      ShareCode code = nodes.getCode(layout);
      return new Request.Repair(
          keys.getOwner(provider),
          extent,
          peers.stream().map(node -> Request.Source.of(node.getMember())).toList(),
          code.getDataPieceCount(),
          code.getRepairRow(target.getId()));
    }
    // The target is the last source, for the rows of a batch in which two peers lack their pieces.
    List<Request.ColumnSource> sources =
        Stream.concat(peers.stream(), Stream.of(target))
            .filter(node -> layout.findColumn(node) >= 0)
            .map(
                node ->
                    new Request.ColumnSource(
                        layout.findColumn(node), Request.Source.of(node.getMember())))
            .toList();
    return new Request.RepairStripes(
        keys.getOwner(provider),
        extent,
        task.column(),
        sources,
        stripeIndex.listBatches(task.extent(), provider));
  }

  /**
   * Returns the reachable peers in random order. That spreads the load, because normally only the
   * first sources send pieces.
   */
  private List<StorageNode> listPeers(Layout layout, StorageNode target) {
    List<StorageNode> replicas = nodes.findNodes(layout.nodeIds());
    Collections.shuffle(replicas, context.random);
    return replicas.stream()
        .filter(node -> node.isReachable() && !node.equals(target))
        .filter(node -> node.getMember().kind() == Membership.StorageKind.NATIVE)
        .toList();
  }

  private void handleResponse(
      Task task, Response response, Command.@Nullable SetReplicas replacement) {
    if (response instanceof Response.Done) {
      context.addCount(ShardMetrics.Counter.EXTENTS_REPAIRED, 1);
      checker.checkCopy(
          task.extent(),
          task.target(),
          task.column(),
          isComplete -> {
            if (isComplete && replacement != null) {
              // Ends the task only once the new replica set is applied, so that no other task
              // starts from the old one.
              proposer.enqueueCommand(replacement, _ -> endTask(task));
            } else {
              endTask(task);
            }
          });
      return;
    }
    if (response instanceof Response.Rejected rejected
        && rejected.reason().equals(Request.Repair.SOURCES_DISAGREE)
        && tryAcceptForgeryReport(task)) {
      onForgeryFound.accept(task.extent());
    }
    endTask(task);
  }

  /**
   * Returns whether the target's report of a forgery may start a sweep. Its reports about the
   * extents that existed at its last accepted one are free, and others are rate-limited. Otherwise
   * false reports about newly written extents would keep the sweep running indefinitely.
   */
  private boolean tryAcceptForgeryReport(Task task) {
    if (task.extent().getNumber() < sweptExtentLimits.getOrDefault(task.target(), 0L)) {
      return true;
    } else if (!forgerySweepLimit.tryCountEvent(task.target())) {
      return false;
    }
    sweptExtentLimits.put(task.target(), context.pages.getNextExtentNumber());
    return true;
  }

  /**
   * Ends {@code task} and starts further repairs after the barrier, which a deposed leader cannot
   * pass.
   */
  private void endTask(Task task) {
    context.barrier.addWaiter(
        () -> {
          running.remove(task);
          attempted.add(task);
          startRepairs(task.target().getProvider());
        });
  }

  private boolean isUnderRepair(Extent extent, int provider) {
    return streamRunningTasks(provider).anyMatch(task -> task.extent().equals(extent));
  }

  private Stream<Task> streamRunningTasks(int provider) {
    return running.stream().filter(task -> task.target().getProvider() == provider);
  }
}
