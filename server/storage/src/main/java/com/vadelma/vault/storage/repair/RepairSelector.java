package com.vadelma.vault.storage.repair;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.storage.inventory.InventoryHost;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.ProviderHealth;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Selects the extents that a repair rewrites: those that lack a piece, and the misplaced ones,
 * which have an outdated width, two pieces on one machine, or a piece on a node that is leaving.
 *
 * <p>Only the directory and the nodes' health decide, never an extent's contents. No extent is
 * selected twice, since one with a damaged slot outlives its repair.
 */
public final class RepairSelector {
  /** Further repairs of one node's pieces back off, and go to a spare node if there is one. */
  private static final int MAX_PROMPT_REPAIRS = 4;

  private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(4);
  private static final int MAX_BACKOFF_DOUBLINGS = 16;

  /** A node that has lacked nothing for this long, beyond its backoff, is trusted again. */
  private static final long RESET_NANOS = HOURS.toNanos(1);

  private final NodeTable table;
  private final ProviderHealth health;
  private final InventoryHost host;
  private final Map<Integer, NodeDefects> defectsByNodeId = new TreeMap<>();
  private final LongSet misplacedCounters = new LongOpenHashSet();
  private final LongSet selectedCounters = new LongOpenHashSet();

  private static final class NodeDefects {
    /** The extents whose piece the node lacks or cannot serve. */
    final LongSet counters = new LongOpenHashSet();

    boolean isDefective;
    boolean isReachable;

    /** When one of the two flags last changed, or a repair began. */
    long sinceNanos;

    int repairCount;

    /** The repairs since the last request. Each multiplies the next one's delay by four. */
    int idleRepairCount;

    long getBackoffNanos() {
      int doublings = Math.max(repairCount - MAX_PROMPT_REPAIRS, 2 * (idleRepairCount - 1));
      return doublings < 0 ? 0 : MIN_BACKOFF_NANOS << Math.min(doublings, MAX_BACKOFF_DOUBLINGS);
    }
  }

  public RepairSelector(NodeTable table, ProviderHealth health, InventoryHost host) {
    this.table = table;
    this.health = health;
    this.host = host;
  }

  /** Visits every extent. The time for which a piece has been lacking counts from these calls. */
  public void scanExtents() {
    defectsByNodeId.keySet().removeIf(nodeId -> table.findNode(nodeId) == null);
    defectsByNodeId.values().forEach(defects -> defects.counters.clear());
    misplacedCounters.clear();
    LongSet storedCounters = new LongOpenHashSet();
    host.forEachArray(
        array -> {
          long counter = array.name().counter();
          storedCounters.add(counter);
          Layout target = health.selectStripeLayout(array.provider());
          if (target != null
              && target.width() != array.layout().width()
              && !host.isSuperseded(counter)) {
            misplacedCounters.add(counter);
          }
          scanLayout(counter, array.layout());
        });
    for (LogExtent extent : host.listLogExtents()) {
      storedCounters.add(extent.name().counter());
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        scanLayout(extent.name().counter(), extent.layouts().get(provider));
      }
    }
    selectedCounters.retainAll(storedCounters);
    misplacedCounters.removeAll(selectedCounters);
    table.getNodes().forEach(this::updateTimer);
  }

  /** Call it while clients use the shard, whose jobs then write more than repairs do. */
  public void resetIdleBackoff() {
    defectsByNodeId.values().forEach(defects -> defects.idleRepairCount = 0);
  }

  private void scanLayout(long counter, Layout layout) {
    if (host.isSuperseded(counter)) {
      return;
    }
    if (table.isColocated(layout)) {
      misplacedCounters.add(counter);
    }
    for (int column = 0; column < layout.nodeIds().size(); column++) {
      StorageNode node = table.findNode(layout, column);
      if (node == null || !node.isEligible()) {
        misplacedCounters.add(counter);
      } else if (!node.isReachable()
          || node.lacksArray(counter)
          || (layout.incompleteColumns() & 1 << column) != 0) {
        getDefects(node).counters.add(counter);
      }
    }
  }

  private void updateTimer(StorageNode node) {
    NodeDefects defects = getDefects(node);
    defects.counters.removeAll(selectedCounters);
    boolean isDefective = !defects.counters.isEmpty();
    long nowNanos = table.nanoTime();
    if (isDefective != defects.isDefective || node.isReachable() != defects.isReachable) {
      defects.isDefective = isDefective;
      defects.isReachable = node.isReachable();
      defects.sinceNanos = nowNanos;
    } else if (!isDefective
        && nowNanos - defects.sinceNanos > RESET_NANOS + defects.getBackoffNanos()) {
      defects.idleRepairCount = 0;
      setRepairCount(node, 0);
    }
  }

  /**
   * Returns the counters of the extents whose repair is due as of the last scan, which the caller
   * must then start; none if there are none.
   *
   * @param unreachableNanos how long a node may be unreachable before a spare takes its pieces
   * @param lackingNanos how long a node that replies may lack pieces
   */
  public long[] takeDueExtents(long unreachableNanos, long lackingNanos) {
    LongSet dueCounters = new LongOpenHashSet();
    // A misplaced extent is still redundant, and moving it could fill the remaining nodes.
    if (!health.isSpaceLow()) {
      dueCounters.addAll(misplacedCounters);
    }
    long nowNanos = table.nanoTime();
    for (StorageNode node : table.getNodes()) {
      NodeDefects defects = getDefects(node);
      long delayNanos =
          Math.max(
              defects.isReachable ? lackingNanos : unreachableNanos, defects.getBackoffNanos());
      if (defects.isDefective
          && nowNanos - defects.sinceNanos >= delayNanos
          && isRepairable(node)) {
        dueCounters.addAll(defects.counters);
        defects.sinceNanos = nowNanos;
        defects.idleRepairCount++;
        setRepairCount(node, defects.repairCount + 1);
      }
    }
    selectedCounters.addAll(dueCounters);
    return dueCounters.longStream().sorted().toArray();
  }

  /** Without a spare, the new extents would lack the node's piece too. */
  private boolean isRepairable(StorageNode node) {
    Layout target = health.selectStripeLayout(node.getProvider());
    return target != null
        && (!target.nodeIds().contains(node.getId())
            || (node.acceptsWrites() && node.isVerified()));
  }

  private void setRepairCount(StorageNode node, int repairCount) {
    NodeDefects defects = getDefects(node);
    if (repairCount != defects.repairCount) {
      defects.repairCount = repairCount;
      node.setLosesPieces(repairCount >= MAX_PROMPT_REPAIRS);
      health.invalidateSummaries();
    }
  }

  private NodeDefects getDefects(StorageNode node) {
    return defectsByNodeId.computeIfAbsent(node.getId(), _ -> new NodeDefects());
  }
}
