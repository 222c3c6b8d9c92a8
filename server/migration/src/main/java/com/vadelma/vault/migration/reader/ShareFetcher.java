package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.ExtentFormat;
import com.vadelma.vault.migration.directory.PageTable;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads shares from one provider, in the order of their labels. It does not know which belong to
 * live pages, so neither do its retries. Blocks, and is not thread-safe.
 */
final class ShareFetcher {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_GET_BYTES = 2 << 20;

  /** The further requests to a silent node whose pieces no other node can replace. */
  private static final int RETRY_COUNT = 3;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ReaderEnvironment environment;
  private final PageTable pages;
  private final int provider;
  private final int pageBytes;
  private final PagedKeys keys;
  private final StripeTable stripes;
  private final ShareCode firstFormatCode;
  private final Map<Integer, StorageMember> nodesById = new HashMap<>();

  /** The nodes whose last request failed. They are asked only for what the others cannot give. */
  private final Set<StorageMember> silentNodes = new HashSet<>();

  /**
   * The result for one slot.
   *
   * @param share null if it is missing or forged
   * @param silentNodes without a share, the nodes that may still hold its pieces
   */
  record FetchedShare(byte @Nullable [] share, List<String> silentNodes) {}

  private record Piece(ShareRead read, int column) {}

  ShareFetcher(ReaderEnvironment environment, PageTable pages, int provider) {
    this.environment = environment;
    this.pages = pages;
    this.provider = provider;
    pageBytes = environment.format().pageBytes();
    keys = new PagedKeys(environment.shard(), environment.keyring());
    stripes = new StripeTable(keys, provider);
    firstFormatCode = ShareCode.of(environment.format().dataPieces());
    environment.membership().nodes().forEach(node -> nodesById.put(node.id(), node));
  }

  /** Returns this provider's share of each of {@code pageSlots}, in their order. */
  List<FetchedShare> fetchShares(LongList pageSlots) throws InterruptedException {
    List<ShareRead> reads = pageSlots.longStream().mapToObj(this::createRead).toList();
    requestPieces(reads, ShareRead::isPrimaryColumn);
    requestPieces(reads, (_, _) -> true);
    for (int attempt = 0; attempt < RETRY_COUNT; attempt++) {
      List<StorageMember> neededNodes = reads.stream().flatMap(this::streamSilentNodes).toList();
      if (neededNodes.isEmpty()) {
        break;
      }
      Thread.sleep(RETRY_DELAY.multipliedBy(attempt));
      neededNodes.forEach(silentNodes::remove);
      requestPieces(reads, (_, _) -> true);
    }
    return reads.stream()
        .map(
            read ->
                new FetchedShare(
                    read.share == null ? null : keys.expandShare(read.share, pageBytes),
                    streamSilentNodes(read).map(StorageMember::name).toList()))
        .toList();
  }

  private ShareRead createRead(long pageSlot) {
    long slot = pages.getShareSlot(pageSlot, provider);
    Extent extent = pages.getExtentOf(slot);
    if (stripes.getWidth(extent) > 1) {
      return new ShareRead.FromStripe(keys, provider, extent, slot, stripes, pageBytes);
    }
    boolean isFirstFormat = extent.getFormat().version() == ExtentFormat.FIRST_VERSION;
    return new ShareRead.FromCopies(
        keys, provider, extent, slot, isFirstFormat ? firstFormatCode : ShareCode.of(1));
  }

  /** A node that has left the membership holds nothing, so it is not silent. */
  private Stream<StorageMember> streamSilentNodes(ShareRead read) {
    if (read.share != null) {
      return Stream.empty();
    }
    return IntStream.range(0, read.nodeIds.length)
        .filter(column -> !read.answeredColumns.get(column) && read.findLabel(column) != null)
        .mapToObj(column -> nodesById.get(read.nodeIds[column]))
        .filter(Objects::nonNull);
  }

  /** Requests the unanswered columns that pass {@code isSelected}, for the missing shares. */
  private void requestPieces(List<ShareRead> reads, BiPredicate<ShareRead, Integer> isSelected) {
    List<ShareRead> incompleteReads = reads.stream().filter(read -> read.share == null).toList();
    Map<StorageMember, NavigableMap<Label, List<Piece>>> piecesByNode = new HashMap<>();
    for (ShareRead read : incompleteReads) {
      for (int column = 0; column < read.nodeIds.length; column++) {
        StorageMember node = nodesById.get(read.nodeIds[column]);
        if (node == null || read.answeredColumns.get(column) || !isSelected.test(read, column)) {
          continue;
        }
        Label label = read.findLabel(column);
        if (label != null) {
          piecesByNode
              .computeIfAbsent(node, _ -> new TreeMap<>())
              .computeIfAbsent(label, _ -> new ArrayList<>(1))
              .add(new Piece(read, column));
        }
      }
    }
    while (!piecesByNode.isEmpty()) {
      sendNextGets(piecesByNode);
    }
    incompleteReads.forEach(read -> read.share = read.decodeShare());
  }

  /** Sends each node one get for its lowest labels, and removes those. */
  private void sendNextGets(Map<StorageMember, NavigableMap<Label, List<Piece>>> piecesByNode) {
    piecesByNode.keySet().removeAll(silentNodes);
    var completions = new ArrayList<Runnable>();
    piecesByNode.forEach(
        (node, remaining) -> {
          var labels = new ArrayList<Label>();
          var targets = new ArrayList<List<Piece>>();
          while (!remaining.isEmpty() && labels.size() < MAX_GET_BYTES / pageBytes) {
            labels.add(remaining.firstKey());
            targets.add(remaining.pollFirstEntry().getValue());
          }
          CompletableFuture<Response> response =
              environment.transport().sendAsync(node, new Request.Get(labels), TIMEOUT_NANOS);
          completions.add(() -> addPieces(node, targets, response.join()));
        });
    completions.forEach(Runnable::run);
    piecesByNode.values().removeIf(Map::isEmpty);
  }

  private void addPieces(StorageMember node, List<List<Piece>> targets, Response response) {
    if (!(response instanceof Response.Shares reply) || reply.shares().size() != targets.size()) {
      silentNodes.add(node);
      return;
    }
    for (int index = 0; index < targets.size(); index++) {
      for (Piece piece : targets.get(index)) {
        piece.read().pieces[piece.column()] = reply.shares().get(index);
        piece.read().answeredColumns.set(piece.column());
      }
    }
  }
}
