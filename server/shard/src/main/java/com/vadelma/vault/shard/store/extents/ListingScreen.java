package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets a new leader serve before it has compared each node's listing with the directory, which
 * takes about a second on a large shard.
 *
 * <p>Serving needs only that no listing has an extent that the directory does not know. A node
 * whose listing passes that test counts as verified, and its comparison follows at a limited rate.
 * The comparison finds lost pads of earlier leaders, and only flushes use those. So no flush starts
 * while one is pending, and no node is screened once a flush may have started.
 */
final class ListingScreen {
  private static final int EXTENTS_PER_SLICE = 1024;

  /** The interval between two slices of the pending comparisons of all nodes together. */
  private static final long COMPARISON_INTERVAL_NANOS = 750_000;

  private final LeaderContext context;
  private final ShardKeys keys;
  private final RollbackDetector rollbackDetector;
  private final Set<StorageNode> uncomparedNodes = new HashSet<>();

  /** Each node passes at most once, so none can delay flushes by reporting restarts. */
  private final Set<StorageNode> passedNodes = new HashSet<>();

  /** Several nodes list each extent. */
  private Set<KnownLabel> knownLabels = new HashSet<>();

  private long nextSliceNanos;
  private boolean isServing;

  private record KnownLabel(int provider, Label label) {}

  ListingScreen(LeaderContext context, ShardKeys keys, RollbackDetector rollbackDetector) {
    this.context = context;
    this.keys = keys;
    this.rollbackDetector = rollbackDetector;
    nextSliceNanos = context.nanoTime();
  }

  void onServingStarted() {
    isServing = true;
  }

  boolean hasPendingComparison() {
    return !uncomparedNodes.isEmpty();
  }

  /** Verifies {@code node} early if that is safe, and then runs {@code comparison} in any case. */
  void screenListing(
      StorageNode node,
      List<ExtentSummary> summaries,
      Consumer<Runnable> sliceScheduler,
      Runnable comparison) {
    int sliceSize = Math.min(summaries.size(), EXTENTS_PER_SLICE);
    if (node.isVerified()
        || passedNodes.contains(node)
        || (isServing && !hasPendingComparison())
        || !summaries.subList(0, sliceSize).stream().allMatch(summary -> isKnown(node, summary))) {
      comparison.run();
    } else if (sliceSize < summaries.size()) {
      List<ExtentSummary> rest = summaries.subList(sliceSize, summaries.size());
      sliceScheduler.accept(() -> screenListing(node, rest, sliceScheduler, comparison));
    } else {
      passedNodes.add(node);
      uncomparedNodes.add(node);
      node.markVerified();
      node.countDeferredAcknowledgements();
      sliceScheduler.accept(comparison);
    }
  }

  private boolean isKnown(StorageNode node, ExtentSummary summary) {
    var label = new KnownLabel(node.getProvider(), summary.extent());
    if (knownLabels.contains(label)) {
      return true;
    }
    ItemId id = keys.decodeExtentLabel(node.getProvider(), summary.extent());
    if (!id.isExtentOf(context.shard) || rollbackDetector.isUnknownExtent(id)) {
      return false;
    }
    if (id.kind() == ItemId.KIND_BACKUP) {
      rollbackDetector.recordBackupHolder(id, node);
    } else {
      knownLabels.add(label);
    }
    return true;
  }

  /** Returns the delay of the next slice of the check of {@code node}. */
  long reserveSlice(StorageNode node) {
    if (!uncomparedNodes.contains(node)) {
      return CopyIndex.SLICE_DELAY_NANOS;
    }
    long now = context.nanoTime();
    nextSliceNanos = now + Math.max(0, nextSliceNanos - now) + COMPARISON_INTERVAL_NANOS;
    return nextSliceNanos - now;
  }

  void onCheckEnded(StorageNode node) {
    if (uncomparedNodes.remove(node) && uncomparedNodes.isEmpty()) {
      knownLabels = new HashSet<>();
    }
  }
}
