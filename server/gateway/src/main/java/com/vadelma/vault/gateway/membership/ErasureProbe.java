package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.store.backup.BackupName;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Asks a storage member what it has yet to delete or erase. Blocks. */
record ErasureProbe(StorageTransport transport, Supplier<Keyring> keyringSource) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Returns empty if {@code node} does not answer or rejects the request. */
  Optional<Response.Labels> fetchTokens(StorageMember node) {
    return sendRequest(node, new Request.ListErasureTokens()) instanceof Response.Labels tokens
        ? Optional.of(tokens)
        : Optional.empty();
  }

  /**
   * Returns whether {@code incarnation} of {@code node} lists, for each shard, no data extent with
   * a number below that shard's element of {@code nextExtentNumbers}, and no backup extent with a
   * log entry up to its element of {@code backupPositions}.
   */
  boolean hasDeletedExtents(
      StorageMember node,
      long incarnation,
      List<Long> nextExtentNumbers,
      List<Long> backupPositions) {
    for (int shard = 0; shard < nextExtentNumbers.size(); shard++) {
      var keys = new ShardKeys(shard, keyringSource);
      long nextNumber = nextExtentNumbers.get(shard);
      long backupPosition = backupPositions.get(shard);
      Response response =
          sendRequest(node, new Request.ListExtents(keys.getOwner(node.provider())));
      if (!(response instanceof Response.Extents listing)
          || listing.state().incarnation() != incarnation
          || listing.extents().stream()
              .map(summary -> keys.decodeExtentLabel(node.provider(), summary.extent()))
              .anyMatch(id -> isOutdated(id, nextNumber, backupPosition))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isOutdated(ItemId id, long nextNumber, long backupPosition) {
    if (id.kind() != ItemId.KIND_BACKUP) {
      return id.kind() == ItemId.KIND_DATA && id.sequence() < nextNumber;
    }
    BackupName name = BackupName.fromItemId(id);
    return name.kind() != BackupName.Kind.FALLBACK_PADS && name.position() <= backupPosition;
  }

  private Response sendRequest(StorageMember node, Request request) {
    return transport.sendAsync(node, request, TIMEOUT_NANOS).join();
  }
}
