package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Command.AddBatch;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Fills a new leader's {@link StripeIndex} on the worker thread. It starts with the newest extents,
 * which the refill and most fetches read. Each task takes one extent, so flushes hardly wait.
 */
public final class StripeIndexLoader {
  private final LeaderContext context;
  private final StripeIndex index;
  private final Executor worker;
  private final ShardKeys workerKeys;
  private final List<Extent> remainingExtents;

  /** Creates a loader. {@code keyring} must have the keys of all extents of the directory. */
  public StripeIndexLoader(
      LeaderContext context, StripeIndex index, Keyring keyring, Executor worker) {
    this.context = context;
    this.index = index;
    this.worker = worker;
    workerKeys = new ShardKeys(context.shard, () -> keyring);
    remainingExtents = new ArrayList<>(context.pages.getExtents());
  }

  /** Indexes the remaining extents, one after another. */
  public void indexExtents() {
    if (remainingExtents.isEmpty()) {
      return;
    }
    Extent extent = remainingExtents.removeLast();
    List<AddBatch> batches = List.copyOf(extent.getBatches().listBatches());
    worker.execute(
        () -> {
          List<List<StripeIndex.BatchColumns>> columns =
              IntStream.range(0, Slots.SHARE_COUNT)
                  .mapToObj(provider -> computeColumns(extent, provider, batches))
                  .toList();
          context.execute(
              () -> {
                for (int provider = 0; provider < columns.size(); provider++) {
                  for (StripeIndex.BatchColumns batch : columns.get(provider)) {
                    index.addBatch(extent, provider, batch);
                  }
                }
                indexExtents();
              });
        });
  }

  /** Runs on the worker thread, and reads only the immutable fields of {@code extent}. */
  private List<StripeIndex.BatchColumns> computeColumns(
      Extent extent, int provider, List<AddBatch> batches) {
    int width = extent.getFormat().stripeWidths().get(provider);
    if (width == 1) {
      return List.of();
    }
    ExtentLabeler labeler = workerKeys.createLabeler(provider, extent);
    return batches.stream()
        .map(
            batch ->
                BatchLabels.computeLabels(labeler, width, batch.firstSlot(), batch.slotCount())
                    .computeColumns())
        .toList();
  }
}
