package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.shard.store.extents.ExtentPart.Content;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks a repaired copy label by label. */
final class CopyChecker {
  /** A node can have held every column of an extent in turn, and a row has at least one share. */
  private static final int MAX_PIECES_PER_SLOT = 1 + StripeCode.PARITY_COUNT;

  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final StripeIndex stripeIndex;

  CopyChecker(StorageNodes nodes, ShardKeys keys, StripeIndex stripeIndex) {
    this.nodes = nodes;
    this.keys = keys;
    this.stripeIndex = stripeIndex;
  }

  /**
   * Gives {@code onComplete} what {@code node} holds if it lists every committed piece of {@code
   * column}, and otherwise runs {@code onIncomplete}.
   */
  void checkCopy(
      Extent extent,
      StorageNode node,
      int column,
      Consumer<Content> onComplete,
      Runnable onIncomplete) {
    int provider = node.getProvider();
    nodes.sendRequest(
        node,
        new Request.ListLabels(keys.computeExtentLabel(provider, extent)),
        response -> {
          if (response instanceof Response.Labels(_, List<Label> labels)
              && extent.getState() != Extent.State.RELEASED
              && labels.size() <= MAX_PIECES_PER_SLOT * extent.getCapacity()
              && streamExpectedLabels(extent, provider, column)
                  .allMatch(new HashSet<>(labels)::contains)) {
            onComplete.accept(computeContent(labels));
          } else {
            onIncomplete.run();
          }
        });
  }

  private static Content computeContent(List<Label> labels) {
    long digest = 0;
    for (Label label : labels) {
      digest = label.toggleInDigest(digest);
    }
    return new Content(labels.size(), digest);
  }

  private Stream<Label> streamExpectedLabels(Extent extent, int provider, int column) {
    if (Layout.of(extent, provider).isStriped()) {
      return stripeIndex.listBatches(extent, provider).stream()
          .flatMap(batch -> batch.labels().listLabels(column).stream());
    }
    return IntStream.range(0, extent.getCapacity())
        .filter(offset -> extent.hasShare(offset, provider))
        .mapToObj(offset -> Slots.of(extent.getNumber(), offset))
        .map(slot -> keys.computeShareLabel(provider, extent, slot));
  }
}
