package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings.Engine;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.store.backup.BackupName;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Asks a storage member what it has yet to delete or erase. Blocks. */
record ErasureProbe(StorageTransport transport, Supplier<Keyring> keyringSource, Engine engine) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  ErasureProbe(StorageTransport transport, Supplier<Keyring> keyringSource) {
    this(transport, keyringSource, Engine.PAGED);
  }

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
   *
   * @param releasedNumbers the numbers below which each shard has since released all extents. The
   *     oblivious engine uses these, since a failed job's later attempts have higher numbers.
   */
  boolean hasDeletedExtents(
      StorageMember node,
      long incarnation,
      List<Long> nextExtentNumbers,
      List<Long> releasedNumbers,
      List<Long> backupPositions) {
    for (int shard = 0; shard < nextExtentNumbers.size(); shard++) {
      long backupPosition = backupPositions.get(shard);
      ListingRule rule =
          switch (engine) {
            case PAGED ->
                createPagedRule(node, shard, nextExtentNumbers.get(shard), backupPosition);
            case OBLIVIOUS ->
                createObliviousRule(node, shard, releasedNumbers.get(shard), backupPosition);
          };
      if (!meetsRule(node, incarnation, rule)
          || (engine == Engine.OBLIVIOUS
              && !meetsRule(node, incarnation, createConversionRule(node, shard)))) {
        return false;
      }
    }
    return true;
  }

  private boolean meetsRule(StorageMember node, long incarnation, ListingRule rule) {
    Response response = sendRequest(node, new Request.ListExtents(rule.owner()));
    return response instanceof Response.Extents listing
        && listing.state().incarnation() == incarnation
        && listing.extents().stream()
            .noneMatch(summary -> rule.isOutdated().test(summary.extent()));
  }

  /** The extents from before a conversion hold every record that the shard had then. */
  private ListingRule createConversionRule(StorageMember node, int shard) {
    var keys = new PagedKeys(shard, keyringSource.get());
    Label tombstone = keys.getTombstone(node.provider());
    return new ListingRule(keys.getOwner(node.provider()), label -> !label.equals(tombstone));
  }

  /** Which of the extents of one shard at one provider must be gone. */
  private record ListingRule(long owner, Predicate<Label> isOutdated) {}

  private ListingRule createPagedRule(
      StorageMember node, int shard, long nextNumber, long backupPosition) {
    var keys = new ShardKeys(shard, keyringSource);
    return new ListingRule(
        keys.getOwner(node.provider()),
        label ->
            isOutdated(keys.decodeExtentLabel(node.provider(), label), nextNumber, backupPosition));
  }

  private ListingRule createObliviousRule(
      StorageMember node, int shard, long releasedNumber, long backupPosition) {
    var labels = new ArrayLabels(keyringSource.get(), shard, node.provider());
    return new ListingRule(
        labels.getOwner(),
        label -> {
          long[] id = {label.high(), label.low()};
          labels.decodeLabels(id);
          var backup = com.vadelma.vault.storage.backup.BackupName.decodeId(id[0], id[1]);
          if (backup != null) {
            return backup.holdsStateBefore(backupPosition);
          }
          // An extent of an unknown kind may hold anything.
          return ArrayLabels.getIndex(id[1]) != ArrayLabels.EXTENT_INDEX
              || ArrayLabels.getCounter(id[1]) < releasedNumber;
        });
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
