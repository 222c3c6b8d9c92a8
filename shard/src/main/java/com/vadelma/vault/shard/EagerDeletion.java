package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Request;
import java.util.List;
import java.util.function.Consumer;

/**
 * The control run of {@link Mechanism#WRITE_ORDER_SWEEP}: asks providers to delete a page as soon
 * as it dies, as an ordinary store would. Nodes free only whole extents, so it saves no space; it
 * exists to show in request logs what that design reveals. See journal/unlinkability.md.
 */
final class EagerDeletion {
  private EagerDeletion() {}

  /** Returns a callback that deletes the present page of {@code tag} if an operation killed it. */
  static Consumer<Outcome> watchPage(LeaderContext context, LeaderParts parts, RecordTag tag) {
    RecordLocation location = context.records.findRecord(tag);
    return _ -> {
      if (context.isActive()
          && location != null
          && parts.retirement.isUnread(location.address())
          && !context.pages.hasLiveEntry(location.address())) {
        deletePage(context, parts, location.address());
      }
    };
  }

  private static void deletePage(LeaderContext context, LeaderParts parts, long slot) {
    parts.retirement.retirePage(slot);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      long shareSlot = context.pages.getShareSlot(slot, provider);
      Extent extent = context.pages.getExtentOf(shareSlot);
      var delete =
          new Request.Delete(List.of(parts.keys.computeShareLabel(provider, extent, shareSlot)));
      parts
          .nodes
          .findNodes(extent.getReplicas(provider))
          .forEach(node -> parts.nodes.send(node, delete, _ -> {}));
    }
  }
}
