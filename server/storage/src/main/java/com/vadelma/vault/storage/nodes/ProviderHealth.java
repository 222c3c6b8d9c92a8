package com.vadelma.vault.storage.nodes;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.extents.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Summarizes a leader's nodes by provider. Admission, placement and reports all read these
 * summaries, so they cannot disagree.
 */
public final class ProviderHealth {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderHealth.class);

  private final NodeTable table;
  private final List<Placement> placements = new ArrayList<>();
  private final List<RetryBudget> budgets = new ArrayList<>();
  private final @Nullable Layout[] stripeLayouts = new Layout[Membership.PROVIDER_COUNT];
  private List<Integer> unreachableProviders = List.of();
  private List<Integer> unwritableProviders = List.of();
  private boolean isSpaceLow;
  private boolean hasChanged = true;

  public ProviderHealth(NodeTable table) {
    this.table = table;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      placements.add(new Placement(table, provider));
      budgets.add(new RetryBudget(table));
    }
  }

  /** Recomputes the summaries at their next use, so that a burst of changes costs one pass. */
  public void invalidateSummaries() {
    hasChanged = true;
  }

  /** Charges a finished write to the provider's {@link RetryBudget}. */
  public void recordWrite(int provider, long byteCount, boolean isDurable) {
    budgets.get(provider).recordWrite(byteCount, isDurable);
  }

  /** Records whether {@code node} was much slower than the others in a finished write. */
  public void recordWriteSpeed(StorageNode node, boolean isSlow, boolean isComplete) {
    if (node.slowWrites.recordWrite(isSlow, isComplete, table.nanoTime())) {
      LOG.info(
          "Shard {}: node {} stores puts much later than its peers; new extents prefer other"
              + " nodes.",
          table.getEnvironment().shard(),
          node.member.name());
      invalidateSummaries();
    }
  }

  public @Nullable Layout selectStripeLayout(int provider) {
    updateSummaries();
    return stripeLayouts[provider];
  }

  public @Nullable Layout selectCopyLayout(int provider) {
    updateSummaries();
    return budgets.get(provider).isSuspended() ? null : placements.get(provider).selectCopyLayout();
  }

  /** Ignores the retry budget, since no failed array can be deleted without the backup. */
  public @Nullable Layout selectBackupLayout(int provider) {
    updateSummaries();
    return placements.get(provider).selectCopyLayout();
  }

  public List<Integer> getUnreachableProviders() {
    updateSummaries();
    return unreachableProviders;
  }

  /** Returns the providers at which no array can be written, the unreachable ones included. */
  public List<Integer> getUnwritableProviders() {
    updateSummaries();
    return unwritableProviders;
  }

  public boolean isSpaceLow() {
    updateSummaries();
    return isSpaceLow;
  }

  private void updateSummaries() {
    if (!hasChanged) {
      return;
    }
    hasChanged = false;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      if (placements.get(provider).isOutdated()) {
        placements.set(provider, new Placement(table, provider));
      }
      stripeLayouts[provider] =
          budgets.get(provider).isSuspended()
              ? null
              : placements.get(provider).selectStripeLayout();
    }
    unreachableProviders =
        listProviders(
            provider ->
                table.getNodes(provider).stream().noneMatch(n -> n.isInUse() && n.isReachable));
    unwritableProviders = listProviders(provider -> stripeLayouts[provider] == null);
    // An unreachable node's space is of no use, unless the outage itself is why writes fail.
    Predicate<StorageNode> hasSpace =
        node -> !node.isLowOnSpace() && (node.isReachable || !unwritableProviders.isEmpty());
    isSpaceLow =
        placements.stream()
            .anyMatch(
                placement -> !placement.hasQuorumOf(hasSpace) && placement.hasQuorumOf(_ -> true));
  }

  private static List<Integer> listProviders(IntPredicate condition) {
    return IntStream.range(0, Membership.PROVIDER_COUNT).filter(condition).boxed().toList();
  }
}
