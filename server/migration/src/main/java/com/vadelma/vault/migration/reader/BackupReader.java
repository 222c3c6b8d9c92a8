package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.migration.reader.BackupFormat.Page;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one backup extent from every node that holds it, and so masks missing and forged shares.
 */
final class BackupReader {
  private static final int WINDOW_BATCH_COUNT = 32;

  /** The most bytes that one get requests. A window may exceed what a node returns in one reply. */
  private static final int MAX_GET_BYTES = 4 << 20;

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

  /** Whole copies, and the code of {@code data_pieces}, in which release 0.1.0 wrote backups. */
  private final List<ShareCode> codes;

  private final BackupSource source;

  /** The providers that must return a share before its page counts as present. */
  private final int requiredProviderCount;

  private final BackupPadPool<List<byte[]>> padPool = new BackupPadPool<>();

  /** By slot id and provider, the pieces that the nodes returned in the current window. */
  private final Map<Long, List<List<byte[]>>> slots = new HashMap<>();

  private long lastPresentPageId = -1;
  private int maxBatchPageCount = 1;

  BackupReader(
      BackupName name, BackupFormat format, int pageBytes, ShareCode code, BackupSource source) {
    this.format = format;
    holders = source.getHolders(name.toItemId());
    this.pageBytes = pageBytes;
    codes = Stream.of(ShareCode.of(1), code).distinct().toList();
    this.source = source;
    // Requires two providers where possible: backup shares have no MAC, so one node can return a
    // share for a label that was never written.
    requiredProviderCount = name.kind() == BackupName.Kind.FALLBACK_BATCH ? 1 : 2;
  }

  /** Returns whether any requested page was present, which proves the format's key generation. */
  boolean hasFoundShare() {
    return lastPresentPageId >= 0;
  }

  /** Returns the pieces of each slot that holds only pads, by provider. Call it first. */
  List<List<List<byte[]>>> readPadSlots() throws IOException {
    fetchSlots(BackupFormat.PAD_SLOT_IDS);
    // Only a control run of the leakage suite writes extents without such slots.
    return lastPresentPageId < 0
        ? List.of()
        : BackupFormat.PAD_SLOT_IDS.stream().map(this::getSlot).toList();
  }

  /**
   * Reads a fallback batch. Nothing records which of {@code padSlots} a page took, so each is
   * tried.
   */
  Contents readFallbackBatch(List<List<List<byte[]>>> padSlots) throws IOException {
    fetchSlots(listPageIds(0, 1));
    Batch batch = readBatch(0, pageId -> openFallbackPage(pageId, padSlots));
    return new Contents(batch == null ? List.of() : List.of(batch), false);
  }

  private @Nullable Page openFallbackPage(long pageId, List<List<List<byte[]>>> padSlots) {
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

  /** Reads a full backup or a log segment. */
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

  /**
   * Opens the next page. Call it once for each page in write order, since it updates the pad pool.
   */
  private @Nullable Page openNextPage(long pageId) {
    return openPage(pageId, padPool.exchangePads(format.computeSelector(pageId), getSlot(pageId)));
  }

  private @Nullable Page openPage(long pageId, List<List<byte[]>> pieces) {
    return format.openPage(pageId, pieces.stream().map(this::listCandidates).toList());
  }

  /** Returns the whole copies among {@code pieces}, and the shares that coded pieces give. */
  private List<byte[]> listCandidates(List<byte[]> pieces) {
    return codes.stream()
        .flatMap(
            code ->
                code
                    .listCandidates(
                        pieces.stream().filter(piece -> isPieceOf(code, piece)).toList())
                    .stream())
        .toList();
  }

  private boolean isPieceOf(ShareCode code, byte[] piece) {
    return piece.length == code.getPieceBytes(pageBytes);
  }

  private List<List<byte[]>> getSlot(long slotId) {
    return Objects.requireNonNull(slots.get(slotId));
  }

  private void fetchSlots(List<Long> pageIds) throws IOException {
    int maxPageCount = MAX_GET_BYTES / pageBytes;
    for (int start = 0; start < pageIds.size(); start += maxPageCount) {
      fetchSlotsInOneGet(pageIds.subList(start, Math.min(pageIds.size(), start + maxPageCount)));
    }
  }

  private void fetchSlotsInOneGet(List<Long> pageIds) throws IOException {
    Map<StorageMember, Response.Shares> replies =
        source.collectReplies(
            holders,
            node ->
                new Request.Get(
                    pageIds.stream().map(id -> format.computeLabel(node.provider(), id)).toList()),
            Response.Shares.class);
    for (int index = 0; index < pageIds.size(); index++) {
      long pageId = pageIds.get(index);
      List<List<byte[]>> pieces = collectPieces(replies, index);
      if (pieces.stream().filter(list -> !list.isEmpty()).count() >= requiredProviderCount) {
        lastPresentPageId = Math.max(lastPresentPageId, pageId);
      }
      slots.put(pageId, pieces);
    }
  }

  /** Returns, for each provider, the pieces that its nodes returned at {@code index}. */
  private List<List<byte[]>> collectPieces(Map<StorageMember, Response.Shares> replies, int index) {
    List<List<byte[]>> pieces =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .<List<byte[]>>mapToObj(_ -> new ArrayList<>())
            .toList();
    replies.forEach(
        (node, reply) -> {
          byte[] piece = reply.shares().get(index);
          if (piece != null && codes.stream().anyMatch(code -> isPieceOf(code, piece))) {
            pieces.get(node.provider()).add(piece);
          }
        });
    return pieces;
  }
}
