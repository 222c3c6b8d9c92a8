package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The providers' record of a committed conversion: one paged extent of each shard, which has no
 * contents and is kept. Its methods block, unless they return a future.
 *
 * <p>Earlier releases take it for a backup that is newer than any directory. So they refuse to
 * serve from an empty or old disk, which would lose the writes. That of shard 0 is written first,
 * and stands for the cluster.
 */
public record Tombstones(Keyring keyring, Membership membership, StorageTransport transport) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int SHARE_BYTES = 512;

  /** One provider can invent a listed extent, but not its label at another provider. */
  private static final int MIN_PROVIDER_COUNT = 2;

  /** Call only after every gateway has committed the format. */
  void writeDurably(int shardCount) throws IOException {
    checkStored(sendPuts(0));
    for (var responses : IntStream.range(1, shardCount).mapToObj(this::sendPuts).toList()) {
      checkStored(responses);
    }
  }

  private Map<StorageMember, CompletableFuture<Response>> sendPuts(int shard) {
    var keys = new PagedKeys(shard, keyring);
    return sendRequests(provider -> createPut(keys, provider));
  }

  private static Request createPut(PagedKeys keys, int provider) {
    Label label = keys.getTombstone(provider);
    return new Request.Put(keys.getOwner(provider), label, List.of(label), new byte[SHARE_BYTES]);
  }

  /**
   * Moves the tombstone of {@code shard}, if it has one, into the current partition of each
   * PostgreSQL member. A server erases deleted shares only by truncating a partition without rows.
   *
   * <p>A move is a delete and a put. It first restores the tombstone at all those members, and ends
   * at the first failure, so at most one lacks it. Does not block.
   *
   * @return whether nothing is left to move
   */
  CompletableFuture<Boolean> moveAtDatabases(int shard) {
    List<StorageMember> databases =
        membership.nodes().stream().filter(node -> node.kind() == StorageKind.POSTGRESQL).toList();
    if (databases.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    var keys = new PagedKeys(shard, keyring);
    var listings = sendListings(keys);
    return CompletableFuture.allOf(listings.values().toArray(CompletableFuture[]::new))
        .thenCompose(
            _ -> {
              boolean isProven = findProvenExtents(keys, listings).contains(keys.getTombstoneId());
              // One provider's listing proves nothing, so it creates no tombstone at another.
              List<StorageMember> holders =
                  databases.stream()
                      .filter(node -> isProven || listsTombstone(keys, node, listings.get(node)))
                      .toList();
              var isDone = CompletableFuture.completedFuture(true);
              for (StorageMember node : holders) {
                isDone = sendAfter(isDone, node, createPut(keys, node.provider()));
              }
              for (StorageMember node : holders) {
                var delete = new Request.Delete(List.of(keys.getTombstone(node.provider())));
                isDone = sendAfter(isDone, node, delete);
                isDone = sendAfter(isDone, node, createPut(keys, node.provider()));
              }
              return isDone;
            });
  }

  private static boolean listsTombstone(
      PagedKeys keys, StorageMember node, @Nullable CompletableFuture<Response> response) {
    Label tombstone = keys.getTombstone(node.provider());
    return response != null
        && response.join() instanceof Response.Extents listing
        && listing.extents().stream().anyMatch(summary -> summary.extent().equals(tombstone));
  }

  /**
   * Sends {@code request} if {@code isPreviousDone} yields true, and returns whether it is done.
   */
  private CompletableFuture<Boolean> sendAfter(
      CompletableFuture<Boolean> isPreviousDone, StorageMember node, Request request) {
    return isPreviousDone.thenCompose(
        isDone ->
            isDone
                ? transport
                    .sendAsync(node, request, TIMEOUT_NANOS)
                    .thenApply(response -> response instanceof Response.Done)
                : CompletableFuture.completedFuture(false));
  }

  private void checkStored(Map<StorageMember, CompletableFuture<Response>> responses)
      throws IOException {
    checkMajorities(responses, Response.Done.class, "have not stored the record of the commit");
  }

  /** Returns whether a conversion has been committed. Throws if silent nodes may hide that. */
  public boolean isConversionCommitted() throws IOException {
    var keys = new PagedKeys(0, keyring);
    var listings = sendListings(keys);
    if (findProvenExtents(keys, listings).contains(keys.getTombstoneId())) {
      return true;
    }
    checkMajorities(listings, Response.Extents.class, "do not answer");
    return false;
  }

  /**
   * Throws if the new backup of {@code shard}, whose highest term is {@code lastTerm}, may be that
   * of an uncommitted attempt. It would lack records, and its leader would delete their extents.
   */
  public void checkBackupIsCommitted(int shard, long lastTerm) throws IOException {
    var keys = new PagedKeys(shard, keyring);
    if (lastTerm <= OfflineShard.TERM
        && !findProvenExtents(keys, sendListings(keys)).isEmpty()
        && !isConversionCommitted()) {
      throw new IOException(
          "shard %d has data of release 0.4.0 or earlier, and no conversion of it was committed; use the gateway.json of that release, and run 'vadelma upgrade convert'"
              .formatted(shard));
    }
  }

  private Map<StorageMember, CompletableFuture<Response>> sendListings(PagedKeys keys) {
    return sendRequests(provider -> new Request.ListExtents(keys.getOwner(provider)));
  }

  /** Returns the extents that {@link #MIN_PROVIDER_COUNT} providers list. */
  private static Set<ItemId> findProvenExtents(
      PagedKeys keys, Map<StorageMember, CompletableFuture<Response>> listings) {
    Map<ItemId, Set<Integer>> providersByExtent = new LinkedHashMap<>();
    listings.forEach(
        (node, response) -> {
          if (response.join() instanceof Response.Extents listing) {
            for (Response.ExtentSummary summary : listing.extents()) {
              providersByExtent
                  .computeIfAbsent(
                      keys.decodeExtentLabel(node.provider(), summary.extent()),
                      _ -> new HashSet<>())
                  .add(node.provider());
            }
          }
        });
    providersByExtent.values().removeIf(providers -> providers.size() < MIN_PROVIDER_COUNT);
    return providersByExtent.keySet();
  }

  /** Throws unless most active nodes of each provider have sent a reply of {@code type}. */
  private void checkMajorities(
      Map<StorageMember, CompletableFuture<Response>> responses,
      Class<? extends Response> type,
      String failure)
      throws IOException {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageMember> nodes = membership.listActiveNodes(provider);
      var failedNames = new ArrayList<String>();
      responses.forEach(
          (node, response) -> {
            if (nodes.contains(node) && !type.isInstance(response.join())) {
              failedNames.add(node.name());
            }
          });
      if (2 * failedNames.size() >= nodes.size()) {
        throw new IOException(
            "nodes %s %s; start them, and repeat the command".formatted(failedNames, failure));
      }
    }
  }

  private Map<StorageMember, CompletableFuture<Response>> sendRequests(
      Function<Integer, Request> requestByProvider) {
    var responses = new LinkedHashMap<StorageMember, CompletableFuture<Response>>();
    for (StorageMember node : membership.nodes()) {
      responses.put(
          node, transport.sendAsync(node, requestByProvider.apply(node.provider()), TIMEOUT_NANOS));
    }
    return responses;
  }
}
