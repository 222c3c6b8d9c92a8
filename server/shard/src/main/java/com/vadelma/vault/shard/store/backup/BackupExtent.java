package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.backup.BackupSplitter.Share;
import com.vadelma.vault.shard.store.backup.BackupSplitter.SplitBatch;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A backup extent that this leader writes, one batch at a time, and the health of its copies. */
final class BackupExtent {
  final BackupName name;
  final int keyGeneration;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final BackupTail tail;
  private final Executor worker;
  private final BackupSplitter splitter;

  /** By provider, a put without shares. */
  private final List<Request.Put> emptyPuts = new ArrayList<>();

  private final List<Layout> layouts = new ArrayList<>();

  /** The nodes of each layout, including those that have since left the cluster. */
  private final List<List<StorageNode>> replicas = new ArrayList<>();

  /** For each node that may lack shares, the index of the first such batch. */
  private final Map<StorageNode, Long> firstMissingBatches = new HashMap<>();

  /** The pages that were durable at each node's previous listing, which its next must show. */
  private final Map<StorageNode, Integer> expectedPageCounts = new HashMap<>();

  /** The providers that have not made the latest batch durable. */
  private final BitSet missingProviders = new BitSet();

  private final List<QuorumWrite> latestWrites = new ArrayList<>();
  private final long creationNanos;

  /** The time in batches without log entries. A full backup's snapshot is taken at creation. */
  private final long creationTimeMillis = System.currentTimeMillis();

  private IntConsumer progressListener = _ -> {};
  private long nextBatchIndex;
  private int sentPageCount;
  private int durablePageCount;
  private int pendingProviderCount;
  private boolean hasFailed;

  /** Names a new extent and chooses its replicas. */
  BackupExtent(BackupContext backup, long position, BackupName.Kind kind) {
    context = backup.leader();
    nodes = backup.nodes();
    keys = backup.keys();
    tail = backup.tail();
    creationNanos = context.nanoTime();
    Keyring keyring = keys.getKeyring();
    keyGeneration = keyring.getCurrentGeneration();
    name =
        new BackupName(
            context.shard, context.random.nextLong(1L << ItemId.EPOCH_BITS), position, kind);
    worker = backup.workerExecutor();
    splitter =
        new BackupSplitter(
            new BackupFormat(keyring, name, keyGeneration, context.settings.pageBytes()),
            backup.padPools().createBackupPadPool(),
            new KeystreamRandom(backup.secureRandom()),
            context.settings.pageBytes());
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      emptyPuts.add(
          new Request.Put(
              keys.getOwner(provider),
              keys.computeExtentLabel(provider, name.toItemId()),
              List.of(),
              new byte[0],
              Request.Put.Stream.BACKUP));
      layouts.add(nodes.chooseLayout(provider, false));
      replicas.add(nodes.findNodes(layouts.get(provider).nodeIds()));
    }
  }

  int getDurablePageCount() {
    return durablePageCount;
  }

  /**
   * Returns whether a batch failed. The extent then takes no more, so no label is written twice.
   */
  boolean hasFailed() {
    return hasFailed;
  }

  boolean lacksLatestBatchAt(int provider) {
    return missingProviders.get(provider);
  }

  boolean hasOldKey() {
    return keyGeneration < keys.getKeyring().getCurrentGeneration();
  }

  /** Returns whether the erasure deadline requires a replacement. */
  boolean isExpired() {
    return getAgeNanos() > TimeUnit.SECONDS.toNanos(context.settings.erasureDeadlineSeconds()) / 4;
  }

  /** Returns whether each provider has a quorum of copies that are not known to lack shares. */
  boolean hasCompleteQuorums() {
    return firstMissingBatches.isEmpty()
        || replicas.stream()
            .allMatch(
                set ->
                    set.stream().filter(node -> !isIncomplete(node)).count()
                        >= new Redundancy(1, set.size()).getWriteQuorum());
  }

  /**
   * Returns whether {@code node} may lack a batch. A failed last batch does not count: nothing
   * relies on it, so its loss needs no new full backup.
   */
  private boolean isIncomplete(StorageNode node) {
    return firstMissingBatches.getOrDefault(node, Long.MAX_VALUE)
        < nextBatchIndex - (hasFailed ? 1 : 0);
  }

  long getAgeNanos() {
    return context.nanoTime() - creationNanos;
  }

  /** Marks the nodes that hold up the latest batch, sent at {@code sentNanos}, as slow. */
  void markStalled(long sentNanos) {
    latestWrites.forEach(write -> write.markStalled(context, sentNanos));
  }

  boolean hasBetterPlacement() {
    return IntStream.range(0, replicas.size())
        .anyMatch(
            provider ->
                nodes.hasHealthierLayout(provider, layouts.get(provider))
                    || nodes.hasFasterLayout(provider, layouts.get(provider)));
  }

  boolean isStoredOn(StorageNode node) {
    return replicas.get(node.getProvider()).contains(node);
  }

  /** Appends {@code batch}, and tells {@code onComplete} whether every provider made it durable. */
  void writeBatch(byte[] batch, BooleanConsumer onComplete) {
    long batchIndex = nextBatchIndex;
    writeShares(
        () -> splitter.splitBatch(batchIndex, batch, creationTimeMillis),
        _ -> onComplete.accept(!hasFailed));
  }

  /** Like {@link #writeBatch}, for the log entries that end at {@code position}. */
  void writeLogBatch(byte[] batch, long position, BooleanConsumer onComplete) {
    long batchIndex = nextBatchIndex;
    long timeMillis = tail.getCompleteTimeMillis(position);
    writeWithTrailer(
        position, () -> splitter.splitBatch(batchIndex, batch, timeMillis), onComplete);
  }

  /**
   * Writes the closing shares of a fallback batch to {@code provider}. It ends at {@code position},
   * and each page takes its pads from one of {@code padSlots}.
   */
  void writeFallbackBatch(
      byte[] batch,
      long position,
      int provider,
      List<List<Share>> padSlots,
      BooleanConsumer onComplete) {
    long timeMillis = tail.getCompleteTimeMillis(position);
    writeWithTrailer(
        position,
        () -> splitter.splitFallbackBatch(batch, timeMillis, provider, padSlots),
        onComplete);
  }

  /** Writes only pads, and gives {@code onComplete} their slots, or none if the write failed. */
  void writePads(Consumer<List<List<Share>>> onComplete) {
    writeShares(
        splitter::createPads, split -> onComplete.accept(hasFailed ? List.of() : split.padSlots));
  }

  /**
   * Writes a random share and a trailer to each provider. After each provider's result, {@code
   * onProgress} receives the number of providers that have made it durable.
   */
  void writeMarker(IntConsumer onProgress, Runnable onComplete) {
    progressListener = onProgress;
    writeWithTrailer(name.position() - 1, splitter::createMarker, _ -> onComplete.run());
  }

  private void writeWithTrailer(
      long position, Supplier<SplitBatch> splitting, BooleanConsumer onComplete) {
    // Only a marker's log entry can have left the tail. No later leader compares that trailer.
    byte[] logEntry =
        tail.getLogEntries(position - 1, position, 1).stream().findFirst().orElse(new byte[0]);
    writeShares(
        () ->
            splitter.addTrailer(
                BatchTrailer.forLogEntry(position, logEntry).toSlotId(name), splitting.get()),
        _ -> onComplete.accept(!hasFailed));
  }

  /** Runs {@code splitting} on the worker thread. All providers lack the batch meanwhile. */
  private void writeShares(Supplier<SplitBatch> splitting, Consumer<SplitBatch> onComplete) {
    long batchIndex = nextBatchIndex++;
    missingProviders.set(0, Membership.PROVIDER_COUNT);
    latestWrites.clear();
    worker.execute(
        () -> {
          SplitBatch split = splitting.get();
          List<Request.Put> puts =
              IntStream.range(0, Membership.PROVIDER_COUNT)
                  .mapToObj(provider -> createPut(provider, split.shares.get(provider)))
                  .toList();
          context.execute(
              () -> {
                split.pageLabels.forEach(
                    labels -> context.observer.onBackupPageWritten(context.shard, labels));
                sendPuts(batchIndex, puts, () -> onComplete.accept(split));
              });
        });
  }

  private void sendPuts(long batchIndex, List<Request.Put> puts, Runnable onComplete) {
    int pageCount = puts.stream().mapToInt(put -> put.labels().size()).max().orElseThrow();
    sentPageCount += pageCount;
    context.addCount(ShardMetrics.Counter.BACKUP_PAGES, pageCount);
    for (int provider = 0; provider < puts.size(); provider++) {
      missingProviders.set(provider, !puts.get(provider).labels().isEmpty());
    }
    pendingProviderCount = missingProviders.cardinality();
    for (int provider : missingProviders.stream().toArray()) {
      latestWrites.add(
          QuorumWrite.sendPut(
              nodes,
              layouts.get(provider),
              _ -> puts.get(provider),
              isDurable -> {
                hasFailed |= !isDurable;
                missingProviders.set(provider, !isDurable);
                progressListener.accept(Membership.PROVIDER_COUNT - missingProviders.cardinality());
                if (--pendingProviderCount == 0) {
                  durablePageCount += hasFailed ? 0 : pageCount;
                  onComplete.run();
                }
              },
              node -> firstMissingBatches.merge(node, batchIndex, Math::min)));
    }
  }

  private Request.Put createPut(int provider, SortedMap<Label, byte[]> shares) {
    var bytes = ByteBuffer.allocate(shares.size() * context.settings.pageBytes());
    shares.values().forEach(bytes::put);
    return emptyPuts.get(provider).withShares(List.copyOf(shares.keySet()), bytes.array());
  }

  void checkListing(StorageNode node, Inventory.Listing listing) {
    if (isStoredOn(node)) {
      int shareCount = listing.shareCounts().getOrDefault(name.toItemId(), 0);
      if (shareCount < expectedPageCounts.getOrDefault(node, 0)) {
        firstMissingBatches.put(node, 0L);
      } else if (shareCount == sentPageCount) {
        // Each put that timed out was stored after all.
        firstMissingBatches.remove(node);
      }
      expectedPageCounts.put(node, durablePageCount);
    }
  }

  boolean lacksCopy() {
    return durablePageCount > 0
        && replicas.stream()
            .flatMap(List::stream)
            .anyMatch(
                node ->
                    isLeaving(node)
                        || !node.isReachable()
                        || !node.isVerified()
                        || isIncomplete(node));
  }

  private boolean isLeaving(StorageNode node) {
    return node.getMember().draining() || nodes.findNode(node.getId()) == null;
  }

  /** Returns whether a copy is incomplete or leaving, and a new extent would be stored better. */
  boolean needsRewrite() {
    return replicas.stream()
        .flatMap(List::stream)
        .anyMatch(
            node ->
                isLeaving(node)
                    || (node.acceptsWrites() ? isIncomplete(node) : isReplaceable(node)));
  }

  private boolean isReplaceable(StorageNode node) {
    return node.getUnavailableNanos(context.nanoTime())
            > TimeUnit.SECONDS.toNanos(context.settings.nodeReplacementSeconds())
        && nodes.hasHealthierLayout(node.getProvider(), layouts.get(node.getProvider()));
  }
}
