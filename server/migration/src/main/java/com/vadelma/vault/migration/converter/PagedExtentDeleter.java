package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the paged extents of a converted shard, except its tombstone, while this replica leads
 * it. It also moves the tombstone at PostgreSQL members, where an old row would block erasure.
 *
 * <p>It needs two proofs. The directory is activated, which a conversion does after its comparison
 * and which the new backup holds. And the leader serves, so a majority of the group has committed
 * the format, and no paged leader can be elected. An empty directory, as after a wrong edit of the
 * * bundle, is not activated. An activated child of a later split has no such extent.
 */
public final class PagedExtentDeleter {
  private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node that returns with an old disk lists the extents again. */
  private static final int PASSES_PER_ERASURE_DEADLINE = 8;

  private final EngineEnvironment environment;
  private final ShardReplica shard;

  /** By node id, when its next deletion is due. A node without an entry is due. */
  private final Map<Integer, Long> dueNanosByNode = new HashMap<>();

  private long moveDueNanos;
  private boolean isMovingTombstone;

  private PagedExtentDeleter(EngineEnvironment environment, ShardReplica shard) {
    this.environment = environment;
    this.shard = shard;
    moveDueNanos = environment.scheduler().nanoTime();
  }

  /** Runs on the thread of {@code shard}, until that ends. */
  public static void startDeleter(EngineEnvironment environment, ShardReplica shard) {
    new PagedExtentDeleter(environment, shard).scheduleCheck();
  }

  private void scheduleCheck() {
    environment.scheduler().schedule(CHECK_PERIOD_NANOS, this::checkShard);
  }

  private void checkShard() {
    List<StorageMember> dueNodes = listDueNodes();
    boolean isDue = !dueNodes.isEmpty() || (shard.getImporter() != null && isMoveDue());
    if (isDue && shard.getDirectory().getOwnership().isActivated()) {
      var _ =
          shard
              .getStatus()
              .thenAcceptAsync(status -> deleteExtents(status, dueNodes), environment.scheduler());
    }
    scheduleCheck();
  }

  private List<StorageMember> listDueNodes() {
    long nowNanos = environment.scheduler().nanoTime();
    return shard.getImporter() == null
        ? List.of()
        : environment.membership().get().nodes().stream()
            .filter(node -> nowNanos - dueNanosByNode.getOrDefault(node.id(), nowNanos) >= 0)
            .toList();
  }

  private void deleteExtents(ShardStatus status, List<StorageMember> nodes) {
    if (status.leader() == null || !status.leader().servesFetches()) {
      return;
    }
    var keys = new PagedKeys(environment.shard(), environment.keyring().get());
    long periodNanos =
        TimeUnit.SECONDS.toNanos(environment.settings().erasureDeadlineSeconds())
            / PASSES_PER_ERASURE_DEADLINE;
    moveTombstoneIfDue(periodNanos);
    for (StorageMember node : nodes) {
      dueNanosByNode.put(node.id(), environment.scheduler().nanoTime() + periodNanos);
      var _ =
          OwnerExtents.deleteExtents(
                  environment.transport(),
                  node,
                  keys.getOwner(node.provider()),
                  Set.of(keys.getTombstone(node.provider())))
              .thenAcceptAsync(
                  isDeleted -> {
                    if (!isDeleted) {
                      dueNanosByNode.remove(node.id());
                    }
                  },
                  environment.scheduler());
    }
  }

  private boolean isMoveDue() {
    return !isMovingTombstone && environment.scheduler().nanoTime() - moveDueNanos >= 0;
  }

  private void moveTombstoneIfDue(long periodNanos) {
    if (!isMoveDue()) {
      return;
    }
    isMovingTombstone = true;
    long startNanos = environment.scheduler().nanoTime();
    var _ =
        new Tombstones(
                environment.keyring().get(),
                environment.membership().get(),
                environment.transport())
            .moveAtDatabases(environment.shard())
            .thenAcceptAsync(
                isMoved -> {
                  isMovingTombstone = false;
                  moveDueNanos = isMoved ? startNanos + periodNanos : startNanos;
                },
                environment.scheduler());
  }
}
