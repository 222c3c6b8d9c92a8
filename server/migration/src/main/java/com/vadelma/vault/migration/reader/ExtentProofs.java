package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.PageTable;
import com.vadelma.vault.protocol.Response;
import java.util.Collection;

/**
 * Proves that a gateway wrote a listed extent.
 *
 * <p>The label alone does not: one in 2^23 random labels decodes to a given shard and a valid kind.
 * A proof is a second label, under another key, that decodes to the same shard, kind and random
 * epoch. A guess matches those 80 bits with probability 2^-79 at most.
 */
final class ExtentProofs {
  /**
   * The extent numbers that a recovered shard skips after the last listed one: more than the old
   * cluster can have used without leaving a trace at the providers.
   */
  private static final long EXTENT_NUMBER_MARGIN = 1024;

  private ExtentProofs() {}

  /**
   * Returns whether {@code pages} has another extent with the number of the data extent {@code id}.
   * Only numbers within the margin count, so that a recovery ends the conflict.
   */
  static boolean conflictsWithDirectory(ItemId id, PageTable pages) {
    Extent extent = pages.findExtent(id.sequence());
    return extent != null
        && extent.getEpoch() != id.epoch()
        && id.sequence() + EXTENT_NUMBER_MARGIN > pages.getNextExtentNumber();
  }

  /**
   * Returns whether the {@code holders} of one extent belong to two providers. This proof needs no
   * key generation.
   */
  static boolean isListedByTwoProviders(Collection<StorageMember> holders) {
    return holders.stream().mapToInt(StorageMember::provider).distinct().count() > 1;
  }

  /**
   * Returns whether {@code response} to a listing of labels begins with a share of {@code extent}.
   * This proof needs only one node.
   */
  static boolean listsShareOf(ItemId extent, int provider, Response response, Keyring keyring) {
    if (!(response instanceof Response.Labels listing) || listing.labels().isEmpty()) {
      return false;
    }
    byte[] bytes = listing.labels().getFirst().toBytes();
    return keyring.getGenerations().stream()
        .map(generation -> LabelCipher.forShares(keyring, generation, provider).decodeLabel(bytes))
        .anyMatch(
            share ->
                share.getExtentKind() == extent.kind()
                    && share.shard() == extent.shard()
                    && share.epoch() == extent.epoch());
  }
}
