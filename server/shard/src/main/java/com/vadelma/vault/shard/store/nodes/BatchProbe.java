package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Ends a long suspension of one provider's {@link FailedWriteBudget} once a write quorum stores a
 * write probe of the size of a flush. The other providers receive nothing meanwhile.
 */
final class BatchProbe {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final int provider;
  private final FailedWriteBudget budget;
  private long lastProbeNanos;

  BatchProbe(LeaderContext context, StorageNodes nodes, int provider, FailedWriteBudget budget) {
    this.context = context;
    this.nodes = nodes;
    this.provider = provider;
    this.budget = budget;
    lastProbeNanos = context.nanoTime();
  }

  void sendDueProbes() {
    if (!budget.isSuspensionLong() || context.nanoTime() - lastProbeNanos < PERIOD_NANOS) {
      return;
    }
    lastProbeNanos = context.nanoTime();
    Layout layout = nodes.chooseLayout(provider, true);
    var missingCount = new AtomicInteger(nodes.getRedundancy(layout).getWriteQuorum());
    for (StorageNode node : nodes.findNodes(layout.nodeIds())) {
      Request.Put put =
          Request.Put.createWriteProbe(
              node.getId(),
              RequestSizes.MAX_FLUSH_SLOTS / layout.stripeWidth(),
              context.settings.pageBytes(),
              Request.Put.Stream.DATA,
              context.random);
      nodes.sendRequest(
          node,
          put,
          response -> {
            nodes.sendRequest(node, new Request.Delete(List.of(put.extent())), _ -> {});
            if (response instanceof Response.Done && missingCount.decrementAndGet() == 0) {
              budget.onRecoveryObserved();
            }
          });
    }
  }
}
