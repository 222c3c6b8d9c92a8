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
import com.vadelma.vault.shard.store.extents.ExtentPart.Content;
import com.vadelma.vault.shard.store.extents.ExtentPart.Copy;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.ReplicaPlacement;
import com.vadelma.vault.shard.store.nodes.ReplicaSet;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Brings each extent back to a full set of copies. Nodes copy or rebuild pieces from their peers;
 * the leader only says which, so repair cannot bring back an extent that the directory has
 * released.
 *
 * <p>A copy with a gap is recopied. A node that drains, has left, stays away, keeps failing its
 * recopy or shares its machine with another of the extent is replaced by a spare from {@link
 * ReplicaSet}, which receives its copy before the directory names it. The sweep rewrites what no
 * node can repair: an extent that lacks a spare to drain or spread to, one with too few nodes, one
 * that has lost shares, and one whose sources disagree or whose only source no digest checks, since
 * only a gateway can tell what is authentic.
 */
public final class Repairer {
  private static final long REPAIR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /**
   * The most concurrent repairs at a provider. The sources limit the total rate, so more repairs
   * would only slow each other down.
   */
  private static final int MAX_REPAIRS_PER_PROVIDER = 6;

  private static final int MAX_REPAIRS_PER_TARGET = 2;

  /** The sweeps that one node's reports of damage may start at once, and per erasure deadline. */
  private static final int MAX_DAMAGE_SWEEPS = 3;

  /** The most parts that one task examines, and that one tick resumes, at a provider. */
  private static final int PARTS_PER_SLICE = 16;

  private static final long SLICE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A task that failed is not repeated for this long. Other tasks of its part may start. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Each further failure of a part doubles that delay, since each attempt reads the extent. */
  private static final int MAX_PROMPT_RETRIES = 3;

  private static final int MAX_RETRY_DELAY_DOUBLINGS = 5;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final RedundancyTracker redundancy;
  private final CopyChecker checker;
  private final Executor worker;
  private final Proposer proposer;
  private final Consumer<Extent> onRewriteNeeded;
  private final List<RepairQueue> queues =
      Stream.generate(RepairQueue::new).limit(Membership.PROVIDER_COUNT).toList();
  private final Map<ExtentPart, Task> runningTasks = new HashMap<>();
  private final Set<Task> failedTasks = new HashSet<>();
  private final BitSet providersWithScheduledSlice = new BitSet();
  private final NodeRateLimit damageSweepLimit;

  /** For each node, the next extent number when its last report of damage started a sweep. */
  private final Map<StorageNode, Long> sweptExtentLimits = new HashMap<>();

  /**
   * {@code column} is the index that {@code target} has, or will have, among the extent's nodes.
   */
  private record Task(ExtentPart part, StorageNode target, int column) {
    Extent extent() {
      return part.extent;
    }
  }

  public Repairer(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      Proposer proposer,
      Executor worker,
      Consumer<Extent> onRewriteNeeded) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    redundancy = inventory.redundancy;
    this.worker = worker;
    checker = new CopyChecker(nodes, keys);
    this.proposer = proposer;
    this.onRewriteNeeded = onRewriteNeeded;
    damageSweepLimit =
        new NodeRateLimit(
            context,
            MAX_DAMAGE_SWEEPS,
            Duration.ofSeconds(context.settings.erasureDeadlineSeconds())
                .dividedBy(MAX_DAMAGE_SWEEPS));
    redundancy.addListener(this::updateQueue);
  }

  RepairQueue getQueue(int provider) {
    return queues.get(provider);
  }

  boolean isUnderRepair(ExtentPart part) {
    return runningTasks.containsKey(part);
  }

  private void updateQueue(ExtentPart part) {
    if (part.lacksCopy && part.extent.getState() != Extent.State.OPEN && !isUnderRepair(part)) {
      getQueue(part.provider).addPart(part, redundancy.countSurplusCopies(part));
    } else {
      getQueue(part.provider).removePart(part);
    }
  }

  public void startRepairs() {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      getQueue(provider).resumeDeferredParts(PARTS_PER_SLICE);
      scheduleSlice(provider);
    }
  }

  private void scheduleSlice(int provider) {
    if (getQueue(provider).size() > 0 && !providersWithScheduledSlice.get(provider)) {
      providersWithScheduledSlice.set(provider);
      context.schedule(SLICE_DELAY_NANOS, () -> runSlice(provider));
    }
  }

  /** Starts at most one task, because its request needs all labels of an extent. */
  private void runSlice(int provider) {
    providersWithScheduledSlice.clear(provider);
    if (countTasks(target -> target.getProvider() == provider) >= MAX_REPAIRS_PER_PROVIDER) {
      return;
    }
    boolean hasStartedTask = false;
    for (int count = 0; count < PARTS_PER_SLICE && !hasStartedTask; count++) {
      ExtentPart part = getQueue(provider).takePart(this::isFree);
      if (part == null) {
        return;
      }
      hasStartedTask = tryStartRepair(part);
    }
    scheduleSlice(provider);
  }

  /** Starts a task for the first column that has a free target, or tells the queue why not. */
  private boolean tryStartRepair(ExtentPart part) {
    var replicas = new ReplicaSet(nodes, part.getLayout());
    if (replicas.lacksNode()) {
      onRewriteNeeded.accept(part.extent);
    }
    StorageNode busyTarget = null;
    for (int column = 0; column < part.copies.size(); column++) {
      List<StorageNode> targets = listTargets(part, replicas, column);
      List<StorageNode> freeTargets = targets.stream().filter(this::isFree).toList();
      if (!freeTargets.isEmpty()) {
        StorageNode target =
            ReplicaPlacement.chooseSpare(
                    freeTargets, replicas.listOtherMembers(column), context.random)
                .orElse(freeTargets.getFirst());
        startTask(new Task(part, target, column));
        return true;
      }
      busyTarget =
          targets.isEmpty() ? busyTarget : targets.get(context.random.nextInt(targets.size()));
    }
    if (busyTarget == null) {
      getQueue(part.provider).deferPart(part);
    } else {
      getQueue(part.provider).waitForTarget(part, busyTarget);
    }
    return false;
  }

  /**
   * Returns the spares that can replace the node of {@code column}, or else that node if it needs a
   * recopy. Asks for a rewrite of the extent if waiting for a spare is futile.
   */
  private List<StorageNode> listTargets(ExtentPart part, ReplicaSet replicas, int column) {
    Copy copy = part.copies.get(column);
    StorageNode node = nodes.findNode(copy.nodeId);
    boolean isLeaving = node == null || node.getMember().draining();
    boolean isColocated = node != null && replicas.isColocated(node);
    if (node == null
        || isLeaving
        || isColocated
        || redundancy.hasFailed(node)
        || isRecopyOverdue(part, copy)) {
      List<StorageNode> spares = replicas.listSpares(column);
      if (isLeaving
          ? spares.stream().allMatch(redundancy::hasFailed)
          : isColocated && spares.isEmpty()) {
        onRewriteNeeded.accept(part.extent);
      }
      List<StorageNode> targets =
          spares.stream()
              .filter(spare -> spare.getWritePenalty() == 0)
              .filter(spare -> canStart(new Task(part, spare, column)))
              .toList();
      if (!targets.isEmpty()) {
        return targets;
      }
    }
    return node != null && part.needsRecopy(copy) && canStart(new Task(part, node, column))
        ? List.of(node)
        : List.of();
  }

  /** A node that is low on space gets no puts, so only its repairs show that it rejects writes. */
  private boolean isRecopyOverdue(ExtentPart part, Copy copy) {
    return copy.recopyFailingSinceNanos != null
        && part.needsRecopy(copy)
        && context.nanoTime() - copy.recopyFailingSinceNanos
            > TimeUnit.SECONDS.toNanos(context.settings.nodeReplacementSeconds());
  }

  private boolean canStart(Task task) {
    Layout layout = task.part().getLayout();
    return task.target().acceptsWrites()
        && !failedTasks.contains(task)
        && listPeers(layout, task.target()).size() >= nodes.getRedundancy(layout).width();
  }

  private boolean isFree(StorageNode target) {
    return countTasks(target::equals) < MAX_REPAIRS_PER_TARGET;
  }

  private long countTasks(Predicate<StorageNode> isTarget) {
    return runningTasks.values().stream().map(Task::target).filter(isTarget).count();
  }

  private void startTask(Task task) {
    runningTasks.put(task.part(), task);
    updateQueue(task.part());
    Supplier<ExtentLabels> computation =
        ExtentLabels.prepareComputation(
            context.shard, keys.getKeyring(), task.extent(), task.part().provider, task.column());
    worker.execute(
        () -> {
          ExtentLabels labels = computation.get();
          context.execute(() -> sendRequest(task, labels));
        });
  }

  private void sendRequest(Task task, ExtentLabels labels) {
    if (task.extent().getState() == Extent.State.RELEASED || !canStart(task)) {
      endTask(task);
      return;
    }
    Layout layout = task.part().getLayout();
    List<StorageNode> peers = listPeers(layout, task.target());
    // Spreads the load, because normally only the first sources send pieces.
    Collections.shuffle(peers, context.random);
    Request request = createRequest(task, layout, peers, labels);
    nodes.sendRequest(
        task.target(),
        request,
        REPAIR_TIMEOUT_NANOS,
        response -> handleResponse(task, request, labels.copyLabels(), response));
  }

  private Request createRequest(
      Task task, Layout layout, List<StorageNode> peers, ExtentLabels labels) {
    StorageNode target = task.target();
    int provider = target.getProvider();
    Label extent = keys.computeExtentLabel(provider, task.extent());
    if (!layout.isStriped() && (labels.batches().isEmpty() || !target.canCheckCopyDigests())) {
      ShareCode code = nodes.getCode(layout);
      return new Request.Repair(
          keys.getOwner(provider),
          extent,
          peers.stream().map(node -> Request.Source.of(node.getMember())).toList(),
          code.getDataPieceCount(),
          code.getRepairRow(target.getId()),
          target.canCheckCopyDigests());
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
        keys.getOwner(provider), extent, task.column(), sources, labels.batches());
  }

  private List<StorageNode> listPeers(Layout layout, StorageNode target) {
    List<StorageNode> peers = nodes.findNodes(layout.nodeIds());
    peers.removeIf(
        node ->
            !node.isReachable()
                || node.equals(target)
                || node.getMember().kind() != Membership.StorageKind.NATIVE);
    return peers;
  }

  private void handleResponse(
      Task task, Request request, List<Label> expectedLabels, Response response) {
    if (response instanceof Response.Done) {
      boolean maySkipShares =
          request instanceof Request.Repair repair && repair.requiresAgreement();
      context.addCount(ShardMetrics.Counter.EXTENTS_REPAIRED, 1);
      checker.checkCopy(
          task.extent(),
          task.target(),
          expectedLabels,
          content -> completeTask(task, content),
          () -> failTask(task, false, maySkipShares));
      return;
    }
    String reason = response instanceof Response.Rejected rejected ? rejected.reason() : "";
    if (reason.equals(Request.Repair.PIECES_MISSING)
        && request instanceof Request.RepairStripes
        && !task.part().getLayout().isStriped()) {
      // A digest checks only a whole batch, so the batch's other shares need two sources instead.
      sendRequest(task, new ExtentLabels(List.of(), expectedLabels));
    } else {
      failTask(task, reason.equals(Request.Repair.SOURCES_DISAGREE), false);
    }
  }

  /** Records that the target holds {@code content}, which includes every committed share. */
  private void completeTask(Task task, Content content) {
    ExtentPart part = task.part();
    part.failedRepairCount = 0;
    Copy copy = part.findCopy(task.target().getId());
    if (copy != null) {
      copy.isIncomplete = false;
      copy.recopyFailingSinceNanos = null;
      copy.listedContent = content;
      copy.checkedContent = content;
      redundancy.assessPart(part);
      endTask(task);
      return;
    }
    // Replaces a node only now that the spare is complete. A share may exist only at the replaced
    // node and at an unreachable one, and a second replacement would otherwise lose it.
    int[] newIds = task.extent().getReplicas(part.provider).clone();
    newIds[task.column()] = task.target().getId();
    proposer.enqueueCommand(
        new Command.SetReplicas(task.extent().getNumber(), part.provider, newIds),
        _ -> {
          // Ends the task only once the new replica set is applied, so that no other task starts
          // from the old one. The replaced copy is kept until a listing confirms the new one.
          Copy newCopy = part.findCopy(task.target().getId());
          if (newCopy != null) {
            newCopy.checkedContent = content;
          }
          endTask(task);
        });
  }

  private void failTask(Task task, boolean hasFoundForgery, boolean hasSkippedShares) {
    ExtentPart part = task.part();
    int doublingCount =
        Math.clamp(++part.failedRepairCount - MAX_PROMPT_RETRIES, 0, MAX_RETRY_DELAY_DOUBLINGS);
    boolean lacksSources =
        hasSkippedShares
            || part.copies.stream().filter(copy -> !copy.isIncomplete).count()
                < nodes.getRedundancy(part.getLayout()).width();
    Copy targetCopy = part.findCopy(task.target().getId());
    if (targetCopy != null
        && targetCopy.recopyFailingSinceNanos == null
        && !hasFoundForgery
        && !lacksSources) {
      targetCopy.recopyFailingSinceNanos = context.nanoTime();
    }
    // The sweep quarantines the live pages of lost shares, and releases the extent if it has none.
    boolean hasLostShares = doublingCount > 0 && lacksSources;
    if ((hasFoundForgery || hasLostShares) && tryAcceptDamageReport(task)) {
      onRewriteNeeded.accept(part.extent);
    }
    failedTasks.add(task);
    context.schedule(RETRY_DELAY_NANOS << doublingCount, () -> failedTasks.remove(task));
    endTask(task);
  }

  /**
   * Returns whether the target's report of a forgery or a loss may start a sweep. Its reports about
   * the extents that existed at its last accepted one are free, and others are rate-limited.
   * Otherwise false reports about newly written extents would keep the sweep running indefinitely.
   */
  private boolean tryAcceptDamageReport(Task task) {
    if (task.extent().getNumber() < sweptExtentLimits.getOrDefault(task.target(), 0L)) {
      return true;
    } else if (!damageSweepLimit.tryCountEvent(task.target())) {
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
    context.barrier.addMaintenanceWaiter(
        () -> {
          runningTasks.remove(task.part());
          updateQueue(task.part());
          scheduleSlice(task.target().getProvider());
        });
  }
}
