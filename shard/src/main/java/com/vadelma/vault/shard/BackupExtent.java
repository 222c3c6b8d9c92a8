package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/** A backup extent that this leader writes, one batch at a time, and the health of its copies. */
final class BackupExtent {
  final BackupName name;
  final int keyGeneration;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final BackupFormat format;
  private final BackupSplitter splitter;
  private final List<List<StorageNode>> replicas = new ArrayList<>();
  private final Set<StorageNode> incompleteNodes = new HashSet<>();

  /** The pages that were durable at each node's previous listing, which its next must show. */
  private final Map<StorageNode, Integer> expectedPageCounts = new HashMap<>();

  private long nextBatchIndex;
  private int durablePageCount;
  private int pendingProviderCount;
  private boolean hasFailed;

  /** Chooses the replicas. Each provider must be writable. */
  BackupExtent(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      long position,
      boolean isCheckpoint) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    Keyring keyring = context.environment.keyring().get();
    keyGeneration = keyring.getCurrentGeneration();
    name =
        new BackupName(
            context.environment.shard(),
            context.random.nextLong(1L << ItemId.EPOCH_BITS),
            position,
            isCheckpoint);
    format = new BackupFormat(keyring, keys, name, keyGeneration, context.settings.pageBytes());
    splitter = new BackupSplitter(context, format);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      replicas.add(nodes.chooseReplicas(provider));
    }
  }

  int getDurablePageCount() {
    return durablePageCount;
  }

  /** Returns whether a batch failed. The extent then takes no more, so no nonce is used twice. */
  boolean hasFailed() {
    return hasFailed;
  }

  boolean isStoredOn(StorageNode node) {
    return replicas.get(node.getProvider()).contains(node);
  }

  /** Appends {@code batch}, and tells {@code onComplete} whether every provider made it durable. */
  void writeBatch(byte[] batch, BooleanConsumer onComplete) {
    // The wall clock only labels the batch for the report of a recovery; it decides nothing.
    List<byte[]> pages = format.sealBatch(nextBatchIndex, batch, System.currentTimeMillis());
    List<SortedMap<Label, byte[]>> shares = splitter.splitBatch(nextBatchIndex++, pages);
    int pageCount = shares.getFirst().size();
    context.addCount(ShardMetrics.Counter.BACKUP_PAGES, pageCount);
    pendingProviderCount = shares.size();
    for (int provider = 0; provider < shares.size(); provider++) {
      int[] replicaIds = replicas.get(provider).stream().mapToInt(StorageNode::getId).toArray();
      QuorumWrite.send(
          nodes,
          replicaIds,
          createPut(provider, shares.get(provider)),
          isDurable -> {
            hasFailed |= !isDurable;
            if (--pendingProviderCount == 0) {
              durablePageCount += hasFailed ? 0 : pageCount;
              onComplete.accept(!hasFailed);
            }
          },
          incompleteNodes::add);
    }
  }

  private Request.Put createPut(int provider, SortedMap<Label, byte[]> shares) {
    var bytes = ByteBuffer.allocate(shares.size() * context.settings.pageBytes());
    shares.values().forEach(bytes::put);
    return new Request.Put(
        keys.getOwner(provider),
        keys.computeExtentLabel(provider, name.toItemId()),
        List.copyOf(shares.keySet()),
        bytes.array());
  }

  void checkListing(StorageNode node, Inventory.Listing listing) {
    if (isStoredOn(node)) {
      if (listing.shareCounts().getOrDefault(name.toItemId(), 0)
          < expectedPageCounts.getOrDefault(node, 0)) {
        incompleteNodes.add(node);
      }
      expectedPageCounts.put(node, durablePageCount);
    }
  }

  /** Returns whether a copy is incomplete or leaving, and a new extent would be stored better. */
  boolean needsRewrite() {
    return replicas.stream()
        .flatMap(List::stream)
        .anyMatch(
            node ->
                node.member.draining()
                    || nodes.findNode(node.getId()) == null
                    || (node.acceptsWrites()
                        ? incompleteNodes.contains(node)
                        : isReplaceable(node)));
  }

  private boolean isReplaceable(StorageNode node) {
    long awayNanos = context.nanoTime() - node.lastReplyNanos;
    return awayNanos > TimeUnit.SECONDS.toNanos(context.settings.nodeReplacementSeconds())
        && nodes.getNodes(node.getProvider()).stream()
            .anyMatch(
                spare -> spare.acceptsWrites() && !spare.member.draining() && !isStoredOn(spare));
  }
}
