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
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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
  private final Map<Long, Page> pages = new HashMap<>();
  private long lastPresentPageId = -1;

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

  Contents readExtent() throws IOException {
    var batches = new ArrayList<Batch>();
    while (true) {
      long firstIndex = batches.size();
      // The window overlaps the next by one batch, to see whether any follows an unreadable one.
      List<Long> firstPageIds =
          LongStream.rangeClosed(firstIndex, firstIndex + WINDOW_BATCH_COUNT)
              .mapToObj(index -> BackupFormat.toPageId(index, 0))
              .toList();
      pages.clear();
      fetchPages(firstPageIds);
      var otherPageIds = new ArrayList<Long>();
      pages.forEach(
          (pageId, page) ->
              LongStream.range(pageId + 1, pageId + page.batchPageCount())
                  .forEach(otherPageIds::add));
      fetchPages(otherPageIds);
      for (long pageId : firstPageIds.subList(0, WINDOW_BATCH_COUNT)) {
        if (!addBatch(pageId, batches)) {
          return new Contents(
              batches, lastPresentPageId >= BackupFormat.toPageId(batches.size() + 1L, 0));
        }
      }
    }
  }

  private boolean addBatch(long firstPageId, List<Batch> batches) {
    Page first = pages.get(firstPageId);
    if (first == null) {
      return false;
    }
    var data = new ByteArrayOutputStream();
    for (int index = 0; index < first.batchPageCount(); index++) {
      Page page = pages.get(firstPageId + index);
      if (page == null) {
        return false;
      }
      data.writeBytes(page.data());
    }
    batches.add(new Batch(first.timeMillis(), data.toByteArray()));
    return true;
  }

  private void fetchPages(List<Long> pageIds) throws IOException {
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
      Page page = format.openPage(pageId, pieces.stream().map(code::listCandidates).toList());
      if (page != null) {
        pages.put(pageId, page);
      }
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
