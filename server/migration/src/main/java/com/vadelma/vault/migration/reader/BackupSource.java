package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The storage nodes as the reader of a backup sees them: the extents of one shard that they list,
 * and their shares. It masks one node of each provider that fails or refuses requests. Blocks.
 */
final class BackupSource {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int shard;
  private final Keyring keyring;
  private final PagedKeys keys;
  private final StorageTransport transport;

  /** For each listed extent, the share count that each of its nodes reports. */
  private final Map<ItemId, Map<StorageMember, Integer>> shareCountsByExtent = new HashMap<>();

  /** The nodes that failed a request. They are not asked again. */
  private final Set<StorageMember> silentNodes = new LinkedHashSet<>();

  BackupSource(int shard, Keyring keyring, PagedKeys keys, StorageTransport transport) {
    this.shard = shard;
    this.keyring = keyring;
    this.keys = keys;
    this.transport = transport;
  }

  /** Lists the nodes of {@code provider}, and returns those that do not answer. */
  List<StorageMember> listProvider(int provider, Membership membership) throws IOException {
    List<StorageMember> nodes =
        membership.nodes().stream().filter(node -> node.provider() == provider).toList();
    var request = new Request.ListExtents(keys.getOwner(provider));
    Map<StorageMember, Response> responses = sendRequests(nodes, _ -> request);
    for (StorageMember node : nodes) {
      if (responses.get(node) instanceof Response.Extents listing) {
        addListing(node, listing);
      } else {
        silentNodes.add(node);
      }
    }
    List<StorageMember> silent = nodes.stream().filter(silentNodes::contains).toList();
    List<String> names = silent.stream().map(StorageMember::name).toList();
    if (silent.size() == nodes.size()) {
      throw new IOException(
          "no node of provider "
              + provider
              + " answers; start "
              + names
              + " and repeat the command");
    }
    return silent;
  }

  /** Returns whether a write quorum of the copies of {@code extent} at {@code provider} answers. */
  boolean hasAnsweringQuorum(ItemId extent, int provider) {
    List<StorageMember> holders =
        getHolders(extent).stream()
            .filter(node -> node.provider() == provider && !silentNodes.contains(node))
            .toList();
    return holders.stream()
        .anyMatch(node -> holders.size() >= Redundancy.forCopies(node.kind()).getWriteQuorum());
  }

  private void addListing(StorageMember node, Response.Extents listing) {
    for (Response.ExtentSummary summary : listing.extents()) {
      ItemId id = keys.decodeExtentLabel(node.provider(), summary.extent());
      if (id.isExtentOf(shard)) {
        shareCountsByExtent
            .computeIfAbsent(id, _ -> new LinkedHashMap<>())
            .put(node, summary.shareCount());
      }
    }
  }

  /** Returns whether the answering peers of {@code node} hold everything that was acknowledged. */
  private boolean isRedundant(StorageMember node) {
    return node.kind() == Membership.StorageKind.NATIVE
        && silentNodes.stream()
            .noneMatch(other -> other.provider() == node.provider() && !other.equals(node));
  }

  /** Returns the listed extents of {@code kind}, invented ones included. */
  List<ItemId> getListedExtents(int kind) {
    return shareCountsByExtent.keySet().stream().filter(id -> id.kind() == kind).toList();
  }

  /** Returns whether the nodes give one of the {@link ExtentProofs} for {@code extent}. */
  boolean isAuthentic(ItemId extent) throws IOException {
    List<StorageMember> holders = getHolders(extent);
    if (ExtentProofs.isListedByTwoProviders(holders)) {
      return true;
    }
    int provider = holders.getFirst().provider();
    var request = new Request.ListLabels(keys.computeExtentLabel(provider, extent));
    return collectReplies(holders, _ -> request, Response.Labels.class).values().stream()
        .anyMatch(reply -> ExtentProofs.listsShareOf(extent, provider, reply, keyring));
  }

  /**
   * Returns whether the listings suggest that a write to {@code name} was acknowledged. One node's
   * false listing changes nothing: a fallback batch needs a quorum of one provider, and others all
   * four.
   */
  boolean mayHoldAcknowledgedShares(BackupName name) {
    List<StorageMember> holders =
        getShareCounts(name.toItemId()).entrySet().stream()
            .filter(count -> count.getValue() > 0)
            .map(Map.Entry::getKey)
            .toList();
    return name.kind() == BackupName.Kind.FALLBACK_BATCH
        ? holders.size() > 1 || !holders.stream().allMatch(this::isRedundant)
        : holders.stream().mapToInt(StorageMember::provider).distinct().count()
            >= Membership.PROVIDER_COUNT - 1;
  }

  /**
   * Returns whether a node lists shares of {@code name} under a known key generation, but not the
   * first page. A crash during a put leaves any subset of its shares.
   */
  boolean hasTornCopy(BackupName name) throws IOException {
    ItemId extent = name.toItemId();
    var firstPage =
        new ItemId(ItemId.KIND_BACKUP, shard, name.epoch(), BackupFormat.toPageId(0, 0));
    for (var listing : listLabels(extent).entrySet()) {
      int provider = listing.getKey().provider();
      if (ExtentProofs.listsShareOf(extent, provider, listing.getValue(), keyring)
          && !containsShare(listing.getValue(), provider, firstPage)) {
        return true;
      }
    }
    return false;
  }

  Map<StorageMember, Response.Labels> listLabels(ItemId extent) throws IOException {
    return collectReplies(
        getHolders(extent),
        node -> new Request.ListLabels(keys.computeExtentLabel(node.provider(), extent)),
        Response.Labels.class);
  }

  private boolean containsShare(Response.Labels listing, int provider, ItemId share) {
    return keyring.getGenerations().stream()
        .map(generation -> LabelCipher.forShares(keyring, generation, provider).computeLabel(share))
        .map(Label::fromBytes)
        .anyMatch(listing.labels()::contains);
  }

  List<StorageMember> getHolders(ItemId extent) {
    return List.copyOf(getShareCounts(extent).keySet());
  }

  private Map<StorageMember, Integer> getShareCounts(ItemId extent) {
    return shareCountsByExtent.getOrDefault(extent, Map.of());
  }

  /** Returns the replies of those {@code nodes} that answer; throws if one cannot be masked. */
  <T extends Response.Reply> Map<StorageMember, T> collectReplies(
      List<StorageMember> nodes, Function<StorageMember, Request> createRequest, Class<T> replyType)
      throws IOException {
    var replies = new LinkedHashMap<StorageMember, T>();
    for (var response : sendRequests(nodes, createRequest).entrySet()) {
      StorageMember node = response.getKey();
      if (replyType.isInstance(response.getValue())) {
        replies.put(node, replyType.cast(response.getValue()));
      } else if (isRedundant(node)) {
        silentNodes.add(node);
      } else {
        throw new IOException(
            "node "
                + node.name()
                + " stopped answering during the read of the backup; repeat the command");
      }
    }
    return replies;
  }

  private Map<StorageMember, Response> sendRequests(
      List<StorageMember> nodes, Function<StorageMember, Request> createRequest) {
    var pending = new LinkedHashMap<StorageMember, CompletableFuture<Response>>();
    for (StorageMember node : nodes) {
      if (!silentNodes.contains(node)) {
        pending.put(
            node, transport.sendAsync(node, createRequest.apply(node), REQUEST_TIMEOUT_NANOS));
      }
    }
    var responses = new LinkedHashMap<StorageMember, Response>();
    pending.forEach((node, response) -> responses.put(node, response.join()));
    return responses;
  }
}
