package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Decides when each node is listed: at once when it has restarted, and otherwise periodically. The
 * period grows with the node's extents, so neither the leader's nor the node's work per second
 * does.
 */
final class NodeLister {
  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PERIOD_NANOS_PER_EXTENT = TimeUnit.MILLISECONDS.toNanos(8);

  /** The most nodes without an extent of this shard that are listed in the shortest period. */
  private static final int MAX_UNUSED_NODES_PER_PERIOD = 16;

  /** With the period, limits the listings of a node that keeps restarting or rejecting them. */
  private static final int VERIFICATION_BURST = 8;

  private static final Duration VERIFICATION_PERIOD = Duration.ofMillis(250);

  private final StorageNodes nodes;
  private final CopyIndex index;
  private final BiConsumer<StorageNode, Runnable> listingCheck;
  private final NodeRateLimit verificationLimit;

  /** Includes the nodes that have left the cluster, which may still acknowledge a put. */
  private final Map<StorageNode, ListingState> states = new LinkedHashMap<>();

  private static final class ListingState {
    boolean isListing;

    /** The fraction of the node's period that has passed since its last periodic listing. */
    double periodFraction;
  }

  /** {@code listingCheck} lists a node, and runs its second argument when it ends in any way. */
  NodeLister(
      LeaderContext context,
      StorageNodes nodes,
      CopyIndex index,
      BiConsumer<StorageNode, Runnable> listingCheck) {
    this.nodes = nodes;
    this.index = index;
    this.listingCheck = listingCheck;
    verificationLimit = new NodeRateLimit(context, VERIFICATION_BURST, VERIFICATION_PERIOD);
  }

  /** Lists the reachable nodes whose check failed or has not begun. */
  void listUnverifiedNodes() {
    for (StorageNode node : nodes.getNodes()) {
      if (node.isReachable() && !node.isVerified()) {
        verifyNode(node);
      }
    }
  }

  void verifyNode(StorageNode node) {
    if (index.isLoaded() && !getState(node).isListing && verificationLimit.tryCountEvent(node)) {
      listNode(node);
    }
  }

  /** Lists the reachable nodes whose period ends within the next {@code tickNanos}. */
  void listDueNodes(long tickNanos) {
    long unusedCount = nodes.getNodes().stream().filter(node -> countExtents(node) == 0).count();
    long unusedPeriodNanos = MIN_PERIOD_NANOS * unusedCount / MAX_UNUSED_NODES_PER_PERIOD;
    for (StorageNode node : nodes.getNodes()) {
      int extentCount = countExtents(node);
      long periodNanos =
          extentCount == 0 ? unusedPeriodNanos : extentCount * PERIOD_NANOS_PER_EXTENT;
      ListingState state = getState(node);
      state.periodFraction += (double) tickNanos / Math.max(MIN_PERIOD_NANOS, periodNanos);
      if (state.periodFraction >= 1 && node.isReachable() && !state.isListing) {
        state.periodFraction %= 1;
        listNode(node);
      }
    }
  }

  /**
   * Counts as failures the acknowledgements that wait for a listing that cannot begin. Each wait
   * thus ends within the verification period and the timeout of one listing.
   */
  void expireDeferredAcknowledgements() {
    states.forEach(
        (node, state) -> {
          if (!state.isListing && (!node.isReachable() || nodes.findNode(node.getId()) == null)) {
            node.countDeferredAcknowledgements();
          }
        });
  }

  private void listNode(StorageNode node) {
    ListingState state = getState(node);
    state.isListing = true;
    listingCheck.accept(
        node,
        () -> {
          state.isListing = false;
          node.countDeferredAcknowledgements();
        });
  }

  private int countExtents(StorageNode node) {
    return index.getPartsOn(node.getId()).size();
  }

  private ListingState getState(StorageNode node) {
    return states.computeIfAbsent(
        node,
        _ -> {
          // Spreads the nodes evenly over the period.
          var state = new ListingState();
          state.periodFraction = (double) states.size() / nodes.getNodes().size() % 1;
          return state;
        });
  }
}
