package com.vadelma.vault.simulation.controls;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PendingOperation;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The control of {@link Mechanism#WRITE_ORDER_SWEEP}: asks providers to delete a page as soon as it
 * dies, as an ordinary store would. Nodes free only whole extents, so it saves no space; it exists
 * to show in request logs what that design reveals. See journal/unlinkability.md.
 */
final class EagerDeletion extends OperationTracker {
  private final LeaderContext context;
  private final RecordTable records;
  private final UnreadPages unreadPages;
  private final ShardEnvironment environment;
  private final ShardKeys keys;

  EagerDeletion(
      LeaderContext context,
      RecordTable records,
      UnreadPages unreadPages,
      ShardEnvironment environment) {
    super(context);
    this.context = context;
    this.records = records;
    this.unreadPages = unreadPages;
    this.environment = environment;
    keys = new ShardKeys(context.shard, environment.keyring());
  }

  @Override
  public PendingOperation trackOperation(
      Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    RecordLocation location = records.findRecord(operation.tag());
    return super.trackOperation(
        operation,
        outcome -> {
          if (context.isActive()
              && location != null
              && unreadPages.isUnread(location.address())
              && !context.pages.hasLiveEntry(location.address())) {
            deletePage(location.address());
          }
          callback.accept(outcome);
        },
        submissionNanos);
  }

  private void deletePage(long slot) {
    unreadPages.retirePage(slot);
    for (StorageMember node : environment.membership().get().nodes()) {
      long shareSlot = context.pages.getShareSlot(slot, node.provider());
      Extent extent = context.pages.getExtentOf(shareSlot);
      if (Arrays.stream(extent.getReplicas(node.provider())).anyMatch(id -> id == node.id())) {
        Label label = keys.computeShareLabel(node.provider(), extent, shareSlot);
        environment
            .transport()
            .send(
                node,
                new Request.Delete(List.of(label)),
                StorageNodes.REQUEST_TIMEOUT_NANOS,
                _ -> {});
      }
    }
  }
}
