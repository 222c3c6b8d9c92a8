package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.shard.store.extents.ExtentPart.Content;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a repaired copy label by label. */
final class CopyChecker {
  /** A node can have held every column of an extent in turn, and a row has at least one share. */
  private static final int MAX_PIECES_PER_SLOT = 1 + StripeCode.PARITY_COUNT;

  private final StorageNodes nodes;
  private final ShardKeys keys;

  CopyChecker(StorageNodes nodes, ShardKeys keys) {
    this.nodes = nodes;
    this.keys = keys;
  }

  /**
   * Gives {@code onComplete} what {@code node} holds if it lists all of {@code expectedLabels}, and
   * otherwise runs {@code onIncomplete}. The transport's thread compares the labels.
   */
  void checkCopy(
      Extent extent,
      StorageNode node,
      List<Label> expectedLabels,
      Consumer<Content> onComplete,
      Runnable onIncomplete) {
    int maxLabelCount = MAX_PIECES_PER_SLOT * extent.getCapacity();
    var completeContent = new AtomicReference<@Nullable Content>();
    nodes.sendRequest(
        node,
        new Request.ListLabels(keys.computeExtentLabel(node.getProvider(), extent)),
        StorageNodes.REQUEST_TIMEOUT_NANOS,
        response -> {
          if (response instanceof Response.Labels(_, List<Label> labels)
              && labels.size() <= maxLabelCount
              && new HashSet<>(labels).containsAll(expectedLabels)) {
            completeContent.set(computeContent(labels));
          }
        },
        _ -> {
          Content content = completeContent.get();
          if (content != null && extent.getState() != Extent.State.RELEASED) {
            onComplete.accept(content);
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
}
