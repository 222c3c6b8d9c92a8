package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.store.backup.BackupFormat.Page;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of a log segment or a fallback batch, once and without blocking. The extent's
 * labels give its trailers. If it has none, as in release 0.3.0, its last batches are read: the
 * page ids give the pads of the last pages, so the rest of the extent is not read. The steps run in
 * sequence, on the shard thread and the worker.
 */
final class LastBatchReader {
  /** The last batch may be torn, and the one before it empty. */
  private static final int MAX_BATCH_COUNT = 3;

  /**
   * All providers are asked for the same slots, at least this many, so none learns a page's pad.
   */
  private static final int MIN_SLOT_COUNT = 16;

  /** The added slots are drawn from this many of the last ones. */
  private static final int COVER_RANGE = 96;

  /** The most pages that are read from before a provider's loss of the last batches. */
  private static final int MAX_EARLIER_PAGE_COUNT = 64;

  private static final int MAX_TIMEOUT_FACTOR = 8;

  private final BackupContext backup;
  private final Keyring keyring;
  private final BackupName name;
  private final List<StorageNode> holders;
  private final int attemptIndex;
  private final Set<StorageNode> answeringNodes;

  /** For each page of the last batches, the slot of its share at each provider. */
  private final NavigableMap<Long, List<Long>> slotIdsByPage = new TreeMap<>();

  private final List<Long> coverSlotIds = new ArrayList<>();
  private final Map<ShareId, List<byte[]>> shares = new HashMap<>();
  private final List<byte[]> batches = new ArrayList<>();
  private final List<BatchTrailer> lastTrailers = new ArrayList<>();
  private BackupFormat format;
  private boolean hasLastBatch;

  private record ShareId(int provider, long slotId) {}

  /**
   * @param attemptIndex 0 waits for a quorum of each provider's {@code holders}; later attempts
   *     wait for all, with longer timeouts
   */
  LastBatchReader(
      BackupContext backup, BackupName name, Set<StorageNode> holders, int attemptIndex) {
    this.backup = backup;
    this.name = name;
    this.holders = List.copyOf(holders);
    this.attemptIndex = attemptIndex;
    keyring = backup.keys().getKeyring();
    answeringNodes = new HashSet<>(holders);
    format = createFormat(keyring.getCurrentGeneration());
  }

  /** Returns the last trailer of each provider that lists one, last position first. */
  List<BatchTrailer> getLastTrailers() {
    return lastTrailers;
  }

  /** Returns the batches that {@link #openBatches} could open. */
  List<byte[]> getBatches() {
    return batches;
  }

  /** Returns whether the last batch of which any node lists a share was opened. */
  boolean hasLastBatch() {
    return hasLastBatch;
  }

  /** Returns whether the last listed batch has several slots, which an empty batch never has. */
  boolean endsWithLongBatch() {
    return !slotIdsByPage.isEmpty()
        && slotIdsByPage.lastKey()
            > BackupFormat.toPageId(BackupFormat.toBatchIndex(slotIdsByPage.lastKey()), 0);
  }

  /** Returns whether {@code node} holds the extent and left a request unanswered. */
  boolean hasMissedRequest(StorageNode node) {
    return holders.contains(node) && !answeringNodes.contains(node);
  }

  /** Returns whether a quorum of the holders at {@code provider} answered every request. */
  boolean hasQuorumAt(int provider) {
    return hasQuorum(answeringNodes, provider);
  }

  /** Returns whether no node of {@code provider} returned a share that a page needs. */
  boolean lacksShareAt(int provider) {
    return slotIdsByPage.isEmpty()
        || slotIdsByPage.values().stream()
            .anyMatch(slotIds -> getShares(provider, slotIds.get(provider)).isEmpty());
  }

  /** Lists the extent's labels. Call it first. */
  void listSlots(Runnable onComplete) {
    collectReplies(
        node ->
            new Request.ListLabels(
                backup.keys().computeExtentLabel(node.getProvider(), name.toItemId())),
        Response.Labels.class,
        listings -> backup.runOnWorker(() -> decodeListings(listings), onComplete));
  }

  /** Opens the fetched batches. A fallback batch takes its pads from {@code padReaders}. */
  void openBatches(List<LastBatchReader> padReaders, Runnable onComplete) {
    backup.runOnWorker(
        () -> {
          for (long pageId : slotIdsByPage.keySet()) {
            long batchIndex = BackupFormat.toBatchIndex(pageId);
            if (pageId == BackupFormat.toPageId(batchIndex, 0) && openBatch(pageId, padReaders)) {
              hasLastBatch = batchIndex == BackupFormat.toBatchIndex(slotIdsByPage.lastKey());
            }
          }
        },
        onComplete);
  }

  private void decodeListings(Map<StorageNode, Response.Labels> listings) {
    var slotIds = new TreeSet<Long>();
    var lastSlotIds = new long[Membership.PROVIDER_COUNT];
    for (int generation :
        keyring.getGenerations().stream().sorted(Comparator.reverseOrder()).toList()) {
      format = createFormat(generation);
      listings.forEach(
          (node, listing) -> {
            int provider = node.getProvider();
            for (long slotId : format.decodeSlotIds(provider, listing.labels()).toArray()) {
              slotIds.add(slotId);
              lastSlotIds[provider] = Math.max(lastSlotIds[provider], slotId);
            }
          });
      if (!slotIds.isEmpty()) {
        break;
      }
    }
    Arrays.stream(lastSlotIds)
        .filter(slotId -> slotId >= BatchTrailer.MIN_SLOT_ID)
        .mapToObj(slotId -> BatchTrailer.fromSlotId(name, slotId))
        .sorted(Comparator.comparingLong(BatchTrailer::position).reversed())
        .forEach(lastTrailers::add);
    if (lastTrailers.isEmpty()) {
      locatePages(slotIds, lastSlotIds);
    }
  }

  /** Repeats the writer's exchanges of pads, with slot ids in place of shares. */
  private void locatePages(NavigableSet<Long> slotIds, long[] lastSlotIds) {
    if (name.kind() != Kind.SEGMENT) {
      slotIds.forEach(slotId -> slotIdsByPage.put(slotId, repeatForProviders(slotId)));
      return;
    }
    BackupFormat.PAD_SLOT_IDS.stream().filter(slotIds::contains).forEach(coverSlotIds::add);
    coverSlotIds.forEach(slotIds::remove);
    coverSlotIds.addAll(slotIds);
    coverSlotIds.subList(0, Math.max(0, coverSlotIds.size() - COVER_RANGE)).clear();
    BackupPadPool<Long> padPool = backup.padPools().createBackupPadPool();
    padPool.fillPool(
        () -> BackupFormat.PAD_SLOT_IDS.stream().map(LastBatchReader::repeatForProviders).toList());
    long firstPageId = slotIds.isEmpty() ? 0 : findFirstPageId(slotIds.last());
    var earlierPages = new TreeMap<Long, List<Long>>();
    for (long pageId : slotIds) {
      List<Long> pageSlotIds =
          padPool.exchangePads(format.computeSelector(pageId), repeatForProviders(pageId));
      (pageId >= firstPageId ? slotIdsByPage : earlierPages).put(pageId, pageSlotIds);
    }
    // A crash tears only the last batch, so a provider that lacks the one before it has rolled
    // back.
    long minLastSlotId = Arrays.stream(lastSlotIds).min().orElseThrow();
    if (attemptIndex > 0
        && minLastSlotId > 0
        && !slotIds.isEmpty()
        && BackupFormat.toBatchIndex(minLastSlotId) + 1
            < BackupFormat.toBatchIndex(slotIds.last())) {
      addLastListedBatches(earlierPages, lastSlotIds);
    }
  }

  /**
   * Adds the last batches of {@code earlierPages} that need no slot after a provider's {@code
   * lastSlotIds}. Pages take older pads, so some batches from after a rollback are among them.
   */
  private void addLastListedBatches(
      NavigableMap<Long, List<Long>> earlierPages, long[] lastSlotIds) {
    int remainingPageCount = MAX_EARLIER_PAGE_COUNT;
    while (!earlierPages.isEmpty() && remainingPageCount > 0) {
      long batchIndex = BackupFormat.toBatchIndex(earlierPages.lastKey());
      Map<Long, List<Long>> batch = earlierPages.tailMap(BackupFormat.toPageId(batchIndex, 0));
      if (batch.size() <= remainingPageCount
          && batch.values().stream().allMatch(slotIds -> isListed(slotIds, lastSlotIds))) {
        slotIdsByPage.putAll(batch);
        remainingPageCount -= batch.size();
      }
      batch.clear();
    }
  }

  private static boolean isListed(List<Long> slotIds, long[] lastSlotIds) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .allMatch(provider -> slotIds.get(provider) <= lastSlotIds[provider]);
  }

  /** The first attempt reads only the last batch, and the one before it if that may be empty. */
  private long findFirstPageId(long lastPageId) {
    long lastBatchIndex = BackupFormat.toBatchIndex(lastPageId);
    int minBatchCount = lastPageId == BackupFormat.toPageId(lastBatchIndex, 0) ? 2 : 1;
    int batchCount = attemptIndex == 0 ? minBatchCount : MAX_BATCH_COUNT;
    return BackupFormat.toPageId(Math.max(0, lastBatchIndex + 1 - batchCount), 0);
  }

  private static List<Long> repeatForProviders(long slotId) {
    return Collections.nCopies(Membership.PROVIDER_COUNT, slotId);
  }

  /** Fetches the shares of the last batches, or all those of an extent of fallback pads. */
  void fetchShares(Runnable onComplete) {
    var slotIds = new TreeSet<Long>();
    slotIdsByPage.values().forEach(slotIds::addAll);
    if (slotIds.isEmpty()) {
      onComplete.run();
      return;
    }
    Collections.shuffle(coverSlotIds, backup.leader().random);
    while (slotIds.size() < MIN_SLOT_COUNT && !coverSlotIds.isEmpty()) {
      slotIds.add(coverSlotIds.removeLast());
    }
    var slotIdsByLabel = new ArrayList<TreeMap<Label, Long>>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      slotIdsByLabel.add(new TreeMap<>());
      for (long slotId : slotIds) {
        slotIdsByLabel.getLast().put(format.computeLabel(provider, slotId), slotId);
      }
    }
    collectReplies(
        node -> new Request.Get(List.copyOf(slotIdsByLabel.get(node.getProvider()).keySet())),
        Response.Shares.class,
        replies -> {
          replies.forEach(
              (node, reply) ->
                  addShares(
                      node, List.copyOf(slotIdsByLabel.get(node.getProvider()).values()), reply));
          onComplete.run();
        });
  }

  private void addShares(StorageNode node, List<Long> slotIds, Response.Shares reply) {
    for (int index = 0; index < Math.min(slotIds.size(), reply.shares().size()); index++) {
      byte[] share = reply.shares().get(index);
      List<byte[]> candidates =
          shares.computeIfAbsent(
              new ShareId(node.getProvider(), slotIds.get(index)), _ -> new ArrayList<>());
      if (share != null
          && share.length == backup.leader().settings.pageBytes()
          && candidates.stream().noneMatch(other -> Arrays.equals(other, share))) {
        candidates.add(share);
      }
    }
  }

  /** Adds the batch that starts at {@code firstPageId}, and returns false if it is unreadable. */
  private boolean openBatch(long firstPageId, List<LastBatchReader> padReaders) {
    var data = new ByteArrayOutputStream();
    int pageCount = 1;
    for (int index = 0; index < pageCount; index++) {
      Page page = openPage(firstPageId + index, padReaders);
      if (page == null) {
        return false;
      }
      pageCount = page.batchPageCount();
      data.writeBytes(page.data());
    }
    batches.add(data.toByteArray());
    return true;
  }

  private @Nullable Page openPage(long pageId, List<LastBatchReader> padReaders) {
    List<Long> slotIds = slotIdsByPage.get(pageId);
    if (slotIds == null) {
      return null;
    }
    if (name.kind() == Kind.SEGMENT) {
      return format.openPage(pageId, getShares(slotIds));
    }
    int closingProvider = holders.getFirst().getProvider();
    return padReaders.stream()
        .flatMap(LastBatchReader::streamSlots)
        .map(
            pads -> {
              var candidates = new ArrayList<>(pads);
              candidates.set(closingProvider, getShares(closingProvider, pageId));
              return format.openPage(pageId, candidates);
            })
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private Stream<List<List<byte[]>>> streamSlots() {
    return slotIdsByPage.values().stream().map(this::getShares);
  }

  private List<List<byte[]>> getShares(List<Long> slotIds) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(provider -> getShares(provider, slotIds.get(provider)))
        .toList();
  }

  private List<byte[]> getShares(int provider, long slotId) {
    return shares.getOrDefault(new ShareId(provider, slotId), List.of());
  }

  private BackupFormat createFormat(int generation) {
    return new BackupFormat(keyring, name, generation, backup.leader().settings.pageBytes());
  }

  private <T extends Response.Reply> void collectReplies(
      Function<StorageNode, Request> createRequest,
      Class<T> replyType,
      Consumer<Map<StorageNode, T>> onComplete) {
    var replies = new LinkedHashMap<StorageNode, T>();
    var pendingNodes = new HashSet<>(holders);
    for (StorageNode node : holders) {
      Consumer<Response> callback =
          response -> {
            if (!pendingNodes.remove(node)) {
              return;
            }
            if (replyType.isInstance(response)) {
              replies.put(node, replyType.cast(response));
            }
            if (pendingNodes.stream()
                .allMatch(
                    pending ->
                        attemptIndex == 0 && hasQuorum(replies.keySet(), pending.getProvider()))) {
              pendingNodes.clear();
              answeringNodes.retainAll(replies.keySet());
              onComplete.accept(replies);
            }
          };
      long timeoutNanos =
          StorageNodes.REQUEST_TIMEOUT_NANOS * Math.clamp(attemptIndex, 1, MAX_TIMEOUT_FACTOR);
      backup.nodes().sendRequest(node, createRequest.apply(node), timeoutNanos, callback);
    }
  }

  /** Returns whether {@code nodes} include a quorum at {@code provider}. */
  private static boolean hasQuorum(Set<StorageNode> nodes, int provider) {
    List<StorageNode> peers =
        nodes.stream().filter(node -> node.getProvider() == provider).toList();
    return !peers.isEmpty()
        && peers.size()
            >= Redundancy.forCopies(peers.getFirst().getMember().kind()).getWriteQuorum();
  }
}
