package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.ShareCode;
import com.vadelma.vault.shard.BackupFormat.Page;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one backup extent from every node that holds it, and so masks missing and forged shares.
 */
final class BackupReader {
  private static final int WINDOW_BATCH_COUNT = 32;

  /** One readable batch. */
  record Batch(long timeMillis, byte[] data) {}

  /**
   * The readable prefix of an extent.
   *
   * @param isDamaged whether a later batch exists, which proves that the next one was once durable
   */
  record Contents(List<Batch> batches, boolean isDamaged) {}

  private final BackupFormat format;
  private final List<StorageMember> holders;
  private final int pageBytes;
  private final ShareCode code;
  private final BiFunction<StorageMember, Request, CompletableFuture<Response>> sender;
  private final BackupPadPool<List<byte[]>> padPool = new BackupPadPool<>();

  /** By slot id and provider, the pieces that the nodes returned in the current window. */
  private final Map<Long, List<List<byte[]>>> slots = new HashMap<>();

  private long lastPresentPageId = -1;
  private int maxBatchPageCount = 1;

  BackupReader(
      BackupFormat format,
      List<StorageMember> holders,
      int pageBytes,
      ShareCode code,
      BiFunction<StorageMember, Request, CompletableFuture<Response>> sender) {
    this.format = format;
    this.holders = holders;
    this.pageBytes = pageBytes;
    this.code = code;
    this.sender = sender;
  }

  /** Returns whether a node had any requested label, which proves the format's key generation. */
  boolean hasFoundShare() {
    return lastPresentPageId >= 0;
  }

  /** Returns the pieces of each slot that holds only pads, by provider. Call it first. */
  List<List<List<byte[]>>> readPadSlots() throws IOException {
    fetchSlots(BackupFormat.PAD_SLOT_IDS);
    // An extent that was written without Mechanism.PAD_POOL has no such slots.
    return lastPresentPageId < 0
        ? List.of()
        : BackupFormat.PAD_SLOT_IDS.stream().map(this::getSlot).toList();
  }

  /** Reads a hedge. Nothing records which of {@code padSlots} a page took, so each is tried. */
  Contents readHedge(List<List<List<byte[]>>> padSlots) throws IOException {
    fetchSlots(listPageIds(0, 1));
    Batch batch = readBatch(0, pageId -> openHedgePage(pageId, padSlots));
    return new Contents(batch == null ? List.of() : List.of(batch), false);
  }

  private @Nullable Page openHedgePage(long pageId, List<List<List<byte[]>>> padSlots) {
    int closingProvider = holders.getFirst().provider();
    for (List<List<byte[]>> padSlot : padSlots) {
      var pieces = new ArrayList<>(padSlot);
      pieces.set(closingProvider, getSlot(pageId).get(closingProvider));
      Page page = openPage(pageId, pieces);
      if (page != null) {
        return page;
      }
    }
    return null;
  }

  /** Reads a checkpoint or a log segment. */
  Contents readExtent() throws IOException {
    readPadSlots().forEach(padPool::addSlot);
    var batches = new ArrayList<Batch>();
    while (true) {
      if (batches.size() % WINDOW_BATCH_COUNT == 0) {
        prefetchWindow(batches.size());
      }
      Batch batch = readBatch(batches.size(), this::openNextPage);
      if (batch == null) {
        return new Contents(
            batches, lastPresentPageId >= BackupFormat.toPageId(batches.size() + 1L, 0));
      }
      batches.add(batch);
    }
  }

  /** Fetches as many pages of each batch as the largest batch of the previous window had. */
  private void prefetchWindow(long firstBatchIndex) throws IOException {
    var pageIds = new ArrayList<Long>();
    // The window overlaps the next by one batch, to see whether any follows an unreadable one.
    for (int offset = 0; offset <= WINDOW_BATCH_COUNT; offset++) {
      pageIds.addAll(listPageIds(firstBatchIndex + offset, maxBatchPageCount));
    }
    slots.clear();
    maxBatchPageCount = 1;
    fetchSlots(pageIds);
  }

  private static List<Long> listPageIds(long batchIndex, int pageCount) {
    return IntStream.range(0, pageCount)
        .mapToObj(index -> BackupFormat.toPageId(batchIndex, index))
        .toList();
  }

  private @Nullable Batch readBatch(long batchIndex, LongFunction<@Nullable Page> opener)
      throws IOException {
    Page first = opener.apply(BackupFormat.toPageId(batchIndex, 0));
    if (first == null) {
      return null;
    }
    maxBatchPageCount = Math.max(maxBatchPageCount, first.batchPageCount());
    List<Long> pageIds = listPageIds(batchIndex, first.batchPageCount());
    fetchSlots(pageIds.stream().filter(pageId -> !slots.containsKey(pageId)).toList());
    var data = new ByteArrayOutputStream();
    data.writeBytes(first.data());
    for (long pageId : pageIds.subList(1, pageIds.size())) {
      Page page = opener.apply(pageId);
      if (page == null) {
        return null;
      }
      data.writeBytes(page.data());
    }
    return new Batch(first.timeMillis(), data.toByteArray());
  }

  /** Call once for each page, in the order in which they were written. */
  private @Nullable Page openNextPage(long pageId) {
    return openPage(pageId, padPool.exchangePads(format.computeSelector(pageId), getSlot(pageId)));
  }

  private @Nullable Page openPage(long pageId, List<List<byte[]>> pieces) {
    return format.openPage(pageId, pieces.stream().map(code::listCandidates).toList());
  }

  private List<List<byte[]>> getSlot(long slotId) {
    return Objects.requireNonNull(slots.get(slotId));
  }

  private void fetchSlots(List<Long> pageIds) throws IOException {
    if (pageIds.isEmpty()) {
      return;
    }
    var responses = new ArrayList<CompletableFuture<Response>>();
    for (StorageMember node : holders) {
      List<Label> labels =
          pageIds.stream().map(pageId -> format.computeLabel(node.provider(), pageId)).toList();
      responses.add(sender.apply(node, new Request.Get(labels)));
    }
    for (int index = 0; index < pageIds.size(); index++) {
      long pageId = pageIds.get(index);
      List<List<byte[]>> pieces = collectPieces(responses, index);
      if (!pieces.stream().allMatch(List::isEmpty)) {
        lastPresentPageId = Math.max(lastPresentPageId, pageId);
      }
      slots.put(pageId, pieces);
    }
  }

  /** Returns, for each provider, the pieces that its nodes returned at {@code index}. */
  private List<List<byte[]>> collectPieces(List<CompletableFuture<Response>> responses, int index)
      throws IOException {
    List<List<byte[]>> pieces =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .<List<byte[]>>mapToObj(_ -> new ArrayList<>())
            .toList();
    for (int holder = 0; holder < holders.size(); holder++) {
      StorageMember node = holders.get(holder);
      if (!(responses.get(holder).join() instanceof Response.Shares reply)) {
        throw new IOException(
            "node " + node.name() + " stopped answering during the recovery; run it again");
      }
      byte[] piece = reply.shares().get(index);
      if (piece != null && piece.length == code.getPieceBytes(pageBytes)) {
        pieces.get(node.provider()).add(piece);
      }
    }
    return pieces;
  }
}
