package com.vadelma.vault.storage.nodes;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.directory.extents.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects the nodes of new extents at one provider, as a function of the membership and of the
 * nodes' health.
 *
 * <p>The nodes of one operator form a ring, and each shard takes consecutive ones from its own
 * starting point. So all its arrays have the same data nodes, a round sends few gets, and all
 * shards together load the nodes evenly. An unhealthy or slow node is replaced in its column only.
 */
public final class Placement {
  private final NodeTable table;
  private final int shardCount;
  private final int width;
  private final List<PeerGroup> groups;

  /** By group, its nodes from this shard's starting point. */
  private final List<List<StorageNode>> rings = new ArrayList<>();

  private final Membership membership;

  Placement(NodeTable table, int provider) {
    this.table = table;
    membership = table.getMembership();
    shardCount = table.getEnvironment().shardCount().getAsInt();
    List<StorageMember> activeNodes = membership.listActiveNodes(provider);
    width = computeWidth(activeNodes);
    groups = PeerGroup.listEligibleGroups(activeNodes);
    int shard = table.getEnvironment().shard();
    for (PeerGroup group : groups) {
      List<StorageNode> ring = createRing(group);
      Collections.rotate(ring, -(shard * ring.size() / Math.max(1, shardCount)));
      rings.add(ring);
    }
    Collections.rotate(rings, -shard);
  }

  /** Returns the data columns of new arrays. */
  public static int computeWidth(List<StorageMember> activeNodes) {
    return Redundancy.forStripes(activeNodes).width();
  }

  boolean isOutdated() {
    return !membership.equals(table.getMembership())
        || shardCount != table.getEnvironment().shardCount().getAsInt();
  }

  /** Orders the nodes: the first of each machine, then the second of each, and so on. */
  private List<StorageNode> createRing(PeerGroup group) {
    var nodeCountsByMachine = new HashMap<String, Integer>();
    var ordinalsById = new HashMap<Integer, Integer>();
    var ring = new ArrayList<StorageNode>();
    for (StorageMember member : group.nodes()) {
      ordinalsById.put(member.id(), nodeCountsByMachine.merge(member.machine(), 1, Integer::sum));
      ring.add(getNode(member));
    }
    ring.sort(Comparator.comparing(node -> ordinalsById.getOrDefault(node.getId(), 0)));
    return ring;
  }

  private StorageNode getNode(StorageMember member) {
    return Objects.requireNonNull(table.findNode(member.id()));
  }

  /** Returns whether the nodes that meet {@code condition} can be a new array's write quorum. */
  boolean hasQuorumOf(Predicate<StorageNode> condition) {
    return groups.stream()
        .anyMatch(group -> group.hasWriteQuorum(width, member -> condition.test(getNode(member))));
  }

  @Nullable Layout selectStripeLayout() {
    return selectLayout(width, 0, this::getPenalty);
  }

  /** Starts after the data nodes, which serve the rounds, and also avoids stalled nodes. */
  @Nullable Layout selectCopyLayout() {
    long nowNanos = table.nanoTime();
    return selectLayout(
        1, width, node -> 2 * getPenalty(node) + (node.isStalled(nowNanos) ? 1 : 0));
  }

  private int getPenalty(StorageNode node) {
    if (!node.acceptsWrites() || node.isVerificationOverdue(table.nanoTime())) {
      return 4;
    }
    if (node.isLowOnSpace() || node.losesPieces() || node.needsWriteProbe) {
      return 2;
    }
    return node.slowWrites.isAvoided(table.nanoTime()) ? 1 : 0;
  }

  /** Returns the healthiest group's layout, or null if none has a verified write quorum. */
  private @Nullable Layout selectLayout(
      int layoutWidth, int ringOffset, ToIntFunction<StorageNode> penalty) {
    Layout bestLayout = null;
    int bestPenalty = Integer.MAX_VALUE;
    for (List<StorageNode> ring : rings) {
      var candidates = new ArrayList<>(ring);
      Collections.rotate(candidates, -ringOffset);
      List<StorageNode> columns = selectColumns(candidates, layoutWidth, penalty);
      var layout = new Layout(layoutWidth, columns.stream().map(StorageNode::getId).toList(), 0);
      long readyCount = columns.stream().filter(n -> n.acceptsWrites() && n.isVerified).count();
      int totalPenalty = columns.stream().mapToInt(penalty).sum();
      if (readyCount >= table.getWriteQuorum(layout) && totalPenalty < bestPenalty) {
        bestLayout = layout;
        bestPenalty = totalPenalty;
      }
    }
    return bestLayout;
  }

  /** Removes the selected nodes from {@code spares}. Distinct machines come before health. */
  private static List<StorageNode> selectColumns(
      List<StorageNode> spares, int width, ToIntFunction<StorageNode> penalty) {
    var columns = new ArrayList<StorageNode>();
    Comparator<StorageNode> byMachine = Comparator.comparing(node -> sharesMachine(node, columns));
    int columnCount = spares.getFirst().member.kind().getReplicaCount(width);
    while (columns.size() < columnCount) {
      columns.add(Collections.min(spares, byMachine));
      spares.remove(columns.getLast());
    }
    Comparator<StorageNode> preference = byMachine.thenComparingInt(penalty);
    for (int column = 0; column < columnCount; column++) {
      if (penalty.applyAsInt(columns.get(column)) > 0) {
        // The minimum is the first of equal nodes, so the column keeps its node unless one is
        // better.
        spares.addFirst(columns.remove(column));
        columns.add(column, Collections.min(spares, preference));
        spares.remove(columns.get(column));
      }
    }
    moveUnwritableNodesToParity(columns, width);
    return columns;
  }

  /** Avoids reconstructions while the provider has no spare for an unwritable data node. */
  private static void moveUnwritableNodesToParity(List<StorageNode> columns, int width) {
    for (int column = 0; column < width; column++) {
      for (int parityColumn = width; parityColumn < columns.size(); parityColumn++) {
        if (!columns.get(column).acceptsWrites() && columns.get(parityColumn).acceptsWrites()) {
          Collections.swap(columns, column, parityColumn);
        }
      }
    }
  }

  private static boolean sharesMachine(StorageNode node, List<StorageNode> others) {
    return others.stream().anyMatch(other -> other.member.machine().equals(node.member.machine()));
  }
}
