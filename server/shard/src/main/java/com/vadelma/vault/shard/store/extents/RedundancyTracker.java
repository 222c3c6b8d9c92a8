package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ExtentPart.Copy;
import com.vadelma.vault.shard.store.nodes.ReplicaSet;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Maintains which extents lack a copy.
 *
 * <p>A part is assessed in the event that changes it or one of its copies. A change of a node
 * concerns thousands, so those are assessed in slices. Assessments use the recorded conditions of
 * the nodes. With the current ones, a node that failed and returned between two calls of {@link
 * #updateNodeConditions} would leave a result that nothing corrects.
 */
final class RedundancyTracker {
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final CopyIndex index;
  private final Int2ObjectMap<NodeCondition> conditionsByNodeId = new Int2ObjectOpenHashMap<>();
  private final List<Consumer<ExtentPart>> listeners = new ArrayList<>();

  /** The extents of the backlog that are no longer open. */
  private final LongSet closedBacklog = new LongOpenHashSet();

  /** The providers whose nodes have changed since the last scan began. */
  private final BitSet changedProviders = new BitSet();

  /** How long earlier leaders did without each node that this one has not yet verified. */
  private final Int2LongMap inheritedOutageNanos = new Int2LongOpenHashMap();

  private boolean isScanning;
  private boolean hasAssessedAllParts;

  /** Whether a node's machine has changed since the start of the last complete scan. */
  private boolean hasUnassessedMachine;

  /** Everything about a node on which the redundancy of its extents depends, at one time. */
  private record NodeCondition(
      StorageMember member, boolean isReachable, boolean isVerified, boolean hasFailed) {
    /** Returns whether a complete copy on the node counts towards redundancy. */
    boolean isInService() {
      return isReachable && isVerified && !hasFailed && !member.draining();
    }
  }

  RedundancyTracker(LeaderContext context, StorageNodes nodes, CopyIndex index) {
    this.context = context;
    this.nodes = nodes;
    this.index = index;
  }

  /** Adds who is told after each assessment of a part, and when its extent is released. */
  void addListener(Consumer<ExtentPart> listener) {
    listeners.add(listener);
  }

  /**
   * Reads from the directory since when each node may have been down, so that a change of leader
   * does not postpone its replacement. Call it before this leader opens an extent.
   *
   * <p>A leader that has a spare for an unavailable node at once opens extents without that node.
   * The age of the first such extent is too long for a node that placement seldom chooses. Its
   * replacement then begins early, and ends when it replies.
   */
  void estimateInheritedOutages() {
    for (StorageNode node : nodes.getNodes()) {
      Long2ObjectSortedMap<ExtentPart> parts = index.getPartsOn(node.getId());
      Extent next = parts.isEmpty() ? null : context.pages.findExtentFrom(parts.lastLongKey() + 1);
      if (next != null) {
        long ageMillis = context.getClockMillis() - next.getOpenedAtMillis();
        inheritedOutageNanos.put(node.getId(), TimeUnit.MILLISECONDS.toNanos(ageMillis));
      }
    }
  }

  /** Returns whether {@code node} has been unavailable for {@code node_replacement_seconds}. */
  boolean hasFailed(StorageNode node) {
    long outageNanos = node.getUnavailableNanos(context.nanoTime());
    return outageNanos > 0
        && outageNanos + inheritedOutageNanos.get(node.getId())
            > TimeUnit.SECONDS.toNanos(context.settings.nodeReplacementSeconds());
  }

  private NodeCondition getCondition(StorageNode node) {
    return new NodeCondition(
        node.getMember(), node.isReachable(), node.isVerified(), hasFailed(node));
  }

  /** Records the nodes' conditions, and starts to assess the parts that a change concerns. */
  void updateNodeConditions() {
    for (NodeCondition condition : List.copyOf(conditionsByNodeId.values())) {
      if (nodes.findNode(condition.member().id()) == null) {
        conditionsByNodeId.remove(condition.member().id());
        changedProviders.set(condition.member().provider());
      }
    }
    for (StorageNode node : nodes.getNodes()) {
      if (node.isVerified()) {
        inheritedOutageNanos.remove(node.getId());
      }
      NodeCondition current = getCondition(node);
      hasUnassessedMachine |= hasOtherMachine(node.getMember());
      NodeCondition previous = conditionsByNodeId.put(node.getId(), current);
      if (previous == null
          || !current.member().equals(previous.member())
          || (!current.equals(previous) && !index.getPartsOn(node.getId()).isEmpty())) {
        changedProviders.set(node.getProvider());
      }
    }
    if (!isScanning && !changedProviders.isEmpty()) {
      scanChangedProviders();
    }
  }

  /** Returns whether the recorded condition of {@code member} names another machine. */
  private boolean hasOtherMachine(StorageMember member) {
    NodeCondition condition = conditionsByNodeId.get(member.id());
    return condition != null && !condition.member().machine().equals(member.machine());
  }

  private boolean hasAssessedMachines() {
    return !hasUnassessedMachine
        && nodes.getLatestMembership().nodes().stream().noneMatch(this::hasOtherMachine);
  }

  private void scanChangedProviders() {
    var providers = (BitSet) changedProviders.clone();
    changedProviders.clear();
    isScanning = true;
    index.visitExtents(
        extent -> {
          for (ExtentPart part : index.getParts(extent.getNumber())) {
            if (providers.get(part.provider)) {
              assessPart(part);
            }
          }
        },
        () -> {
          isScanning = false;
          hasAssessedAllParts = true;
          hasUnassessedMachine &= !changedProviders.isEmpty();
        });
  }

  /** Call it after each change of {@code part}. */
  void assessPart(ExtentPart part) {
    if (conditionsByNodeId.isEmpty()) {
      // The first call of updateNodeConditions assesses every part.
      return;
    }
    Extent extent = part.extent;
    part.lacksCopy = extent.getState() != Extent.State.RELEASED && lacksCopy(part);
    if (extent.getState() != Extent.State.OPEN && isInBacklog(extent)) {
      closedBacklog.add(extent.getNumber());
    } else {
      closedBacklog.remove(extent.getNumber());
    }
    listeners.forEach(listener -> listener.accept(part));
  }

  /** Returns whether a copy is missing, out of service, or on the machine of another. */
  boolean lacksCopy(ExtentPart part) {
    for (Copy copy : part.copies) {
      NodeCondition condition = conditionsByNodeId.get(copy.nodeId);
      if (condition == null || !condition.isInService() || part.needsRecopy(copy)) {
        return true;
      }
    }
    return new ReplicaSet(nodes, part.getLayout()).lacksRedundancy();
  }

  /** Returns whether every copy has been listed with all shares, on a node that is in service. */
  boolean hasAllCopies(ExtentPart part) {
    return !lacksCopy(part)
        && part.isFullyListed()
        && nodes.findNodes(part.getLayout().nodeIds()).stream().allMatch(this::isConditionCurrent);
  }

  /** Returns how many more copies {@code part} can lose; negative if it is unreadable. */
  int countSurplusCopies(ExtentPart part) {
    int readableCount = 0;
    for (Copy copy : part.copies) {
      NodeCondition condition = conditionsByNodeId.get(copy.nodeId);
      readableCount += condition != null && condition.isReachable() && !copy.isIncomplete ? 1 : 0;
    }
    return readableCount - nodes.getRedundancy(part.getLayout()).width();
  }

  /** Returns the number of extents that lack a copy; all count until they have been assessed. */
  int countBacklog() {
    return hasAssessedAllParts && hasAssessedMachines()
        ? closedBacklog.size()
            + (int) index.getOpenExtents().stream().filter(this::isInBacklog).count()
        : context.pages.getExtents().size();
  }

  private boolean isInBacklog(Extent extent) {
    return (extent.getWrittenSlotCount() > 0 || extent.getPageCount() > 0)
        && index.getParts(extent.getNumber()).stream().anyMatch(part -> part.lacksCopy);
  }

  /** Returns whether every part has been assessed with the current conditions of the nodes. */
  boolean isUpToDate() {
    return hasAssessedAllParts
        && hasAssessedMachines()
        && !isScanning
        && changedProviders.isEmpty()
        && conditionsByNodeId.size() == nodes.getNodes().size()
        && nodes.getNodes().stream().allMatch(this::isConditionCurrent);
  }

  private boolean isConditionCurrent(StorageNode node) {
    return getCondition(node).equals(conditionsByNodeId.get(node.getId()));
  }
}
