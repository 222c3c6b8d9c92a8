package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.backup.BackupName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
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
   * Returns whether {@code incarnation} of {@code node} lists, for each shard, no extent with a
   * number below that shard's element of {@code releasedNumbers}, and no backup extent with a log
   * entry up to its element of {@code backupPositions}.
   *
   * @param releasedNumbers the numbers below which each shard has released all extents. They may
   *     exceed those of the sample, since a failed job's later attempts have higher numbers.
   */
  boolean hasDeletedExtents(
      StorageMember node,
      long incarnation,
      List<Long> releasedNumbers,
      List<Long> backupPositions) {
    for (int shard = 0; shard < backupPositions.size(); shard++) {
      ListingRule rule =
          createRule(node, shard, releasedNumbers.get(shard), backupPositions.get(shard));
      if (!meetsRule(node, incarnation, rule)
          || !meetsRule(node, incarnation, createConversionRule(node, shard))) {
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

  private ListingRule createRule(
      StorageMember node, int shard, long releasedNumber, long backupPosition) {
    var labels = new ArrayLabels(keyringSource.get(), shard, node.provider());
    return new ListingRule(
        labels.getOwner(),
        label -> {
          long[] id = {label.high(), label.low()};
          labels.decodeLabels(id);
          var backup = BackupName.decodeId(id[0], id[1]);
          if (backup != null) {
            return backup.holdsStateBefore(backupPosition);
          }
          // An extent of an unknown kind may hold anything.
          return ArrayLabels.getIndex(id[1]) != ArrayLabels.EXTENT_INDEX
              || ArrayLabels.getCounter(id[1]) < releasedNumber;
        });
  }

  private Response sendRequest(StorageMember node, Request request) {
    return transport.sendAsync(node, request, TIMEOUT_NANOS).join();
  }
}
