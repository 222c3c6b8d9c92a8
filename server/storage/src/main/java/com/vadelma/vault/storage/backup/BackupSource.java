package com.vadelma.vault.storage.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The storage nodes as a recovery sees them: the extents of one shard that they list, and their
 * items. It masks one node of each provider that fails or refuses requests. Blocks.
 */
final class BackupSource {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Keeps a reply within about 4 MiB. */
  static final int MAX_GET_ITEMS = 32;

  private final BackupFormat format;
  private final StorageTransport transport;
  private final NavigableMap<BackupName, List<StorageMember>> holdersByName = new TreeMap<>();
  private final List<ListedArray> listedArrays = new ArrayList<>();

  /** The nodes that failed a request. They are not asked again. */
  private final Set<StorageMember> silentNodes = new LinkedHashSet<>();

  private record ListedArray(StorageMember node, Label label, long epoch, long counter) {}

  /**
   * What the nodes of one provider returned for one item.
   *
   * @param copies by node, in the same order for all items; another node's where one lacks it
   */
  record ItemCopies(int provider, int index, List<byte[]> copies) {}

  BackupSource(BackupFormat format, StorageTransport transport) {
    this.format = format;
    this.transport = transport;
  }

  /** Lists the nodes of {@code provider}, and returns those that do not answer. */
  List<StorageMember> listProvider(int provider, Membership membership) throws IOException {
    List<StorageMember> nodes =
        membership.nodes().stream().filter(node -> node.provider() == provider).toList();
    var request = new Request.ListExtents(format.getLabels(provider).getOwner());
    sendRequests(nodes, _ -> request)
        .forEach(
            (node, response) -> {
              if (response instanceof Response.Extents listing) {
                addListing(node, listing.extents().stream().map(ExtentSummary::extent).toList());
              } else {
                silentNodes.add(node);
              }
            });
    List<StorageMember> silent = nodes.stream().filter(silentNodes::contains).toList();
    if (silent.size() == nodes.size()) {
      throw new IOException(
          "no node of provider %d answers; start %s and run the recovery again"
              .formatted(provider, silent.stream().map(StorageMember::name).toList()));
    }
    return silent;
  }

  private void addListing(StorageMember node, List<Label> extents) {
    long[] ids = format.decodeLabels(node.provider(), extents);
    for (int index = 0; index < extents.size(); index++) {
      long secondWord = ids[2 * index + 1];
      BackupName name = BackupName.decodeId(ids[2 * index], secondWord);
      if (name != null) {
        List<StorageMember> holders = holdersByName.computeIfAbsent(name, _ -> new ArrayList<>());
        if (!holders.contains(node)) {
          holders.add(node);
        }
      } else if (ArrayLabels.getIndex(secondWord) == ArrayLabels.EXTENT_INDEX) {
        listedArrays.add(
            new ListedArray(
                node, extents.get(index), ids[2 * index], ArrayLabels.getCounter(secondWord)));
      }
    }
  }

  /** Returns the listed extents of {@code kind} by position, invented ones included. */
  List<BackupName> listNames(BackupName.Kind kind) {
    return holdersByName.keySet().stream().filter(name -> name.kind() == kind).toList();
  }

  /** Returns the highest counter of an array or log extent that a gateway provably wrote, or -1. */
  long findLastCounter() throws IOException {
    listedArrays.sort(Comparator.comparingLong(ListedArray::counter).reversed());
    for (ListedArray array : listedArrays) {
      var replies =
          collectReplies(
              List.of(array.node), _ -> new Request.ListLabels(array.label), Response.Labels.class);
      for (Response.Labels reply : replies.values()) {
        List<Label> first = reply.labels().stream().limit(1).toList();
        long[] id = format.decodeLabels(array.node.provider(), first);
        if (!first.isEmpty()
            && !first.contains(array.label)
            && id[0] == array.epoch
            && ArrayLabels.getCounter(id[1]) == array.counter) {
          return array.counter;
        }
      }
    }
    return -1;
  }

  private List<StorageMember> getHolders(BackupName name) {
    return holdersByName.getOrDefault(name, List.of());
  }

  /** Returns whether a write quorum of the copies of {@code name} at {@code provider} answers. */
  boolean hasAnsweringQuorum(BackupName name, int provider) {
    List<StorageMember> holders =
        getHolders(name).stream()
            .filter(node -> node.provider() == provider && !silentNodes.contains(node))
            .toList();
    return holders.stream()
        .anyMatch(node -> holders.size() >= Redundancy.forCopies(node.kind()).getWriteQuorum());
  }

  /** Returns the indexes of the items that any node lists. */
  NavigableSet<Integer> listItemIndexes(BackupName name) throws IOException {
    var indexes = new TreeSet<Integer>();
    collectReplies(
            getHolders(name),
            node -> new Request.ListLabels(format.computeExtentLabel(node.provider(), name)),
            Response.Labels.class)
        .forEach(
            (node, reply) ->
                format
                    .decodeItemIndexes(node.provider(), name, reply.labels())
                    .forEach(indexes::add));
    return indexes;
  }

  /** Reads {@code indexes} from every holder, which masks missing and forged copies. */
  List<ItemCopies> fetchItems(BackupName name, List<Integer> indexes) throws IOException {
    var items = new ArrayList<ItemCopies>();
    for (int start = 0; start < indexes.size(); start += MAX_GET_ITEMS) {
      List<Integer> window =
          indexes.subList(start, Math.min(indexes.size(), start + MAX_GET_ITEMS));
      var replies =
          collectReplies(
              getHolders(name),
              node ->
                  new Request.Get(
                      window.stream()
                          .map(index -> format.computeItemLabel(node.provider(), name, index))
                          .toList()),
              Response.Shares.class);
      for (int offset = 0; offset < window.size(); offset++) {
        for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
          List<byte[]> copies = collectCopies(replies, provider, offset);
          if (!copies.isEmpty()) {
            items.add(new ItemCopies(provider, window.get(offset), copies));
          }
        }
      }
    }
    return items;
  }

  private static List<byte[]> collectCopies(
      Map<StorageMember, Response.Shares> replies, int provider, int offset) {
    var copies = new ArrayList<byte @Nullable []>();
    replies.forEach(
        (node, reply) -> {
          if (node.provider() == provider) {
            copies.add(offset < reply.shares().size() ? reply.shares().get(offset) : null);
          }
        });
    return copies.stream()
        .filter(Objects::nonNull)
        .findFirst()
        .map(first -> copies.stream().map(copy -> copy == null ? first : copy).toList())
        .orElse(List.of());
  }

  /** Returns the replies of those {@code nodes} that answer; throws if one cannot be masked. */
  private <T extends Response.Reply> Map<StorageMember, T> collectReplies(
      List<StorageMember> nodes, Function<StorageMember, Request> createRequest, Class<T> replyType)
      throws IOException {
    var replies = new LinkedHashMap<StorageMember, T>();
    for (var response : sendRequests(nodes, createRequest).entrySet()) {
      StorageMember node = response.getKey();
      if (replyType.isInstance(response.getValue())) {
        replies.put(node, replyType.cast(response.getValue()));
      } else if (node.kind() == Membership.StorageKind.NATIVE
          && silentNodes.stream().noneMatch(other -> other.provider() == node.provider())) {
        silentNodes.add(node);
      } else {
        throw new IOException(
            "node " + node.name() + " stopped answering during the recovery; run it again");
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
