package com.vadelma.vault.shard.store.oblivious;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.crypto.Cipher;

/**
 * Stores each {@link Generation} as one striped extent. A put waits for every node, and a get is
 * neither hedged nor reconstructed. It cannot tell dummy slots from live ones.
 */
final class ArrayStorage {
  /** The largest get that uses a node's interactive connection. */
  static final int MAX_INTERACTIVE_LABELS = 32;

  static final int MAX_BULK_LABELS = 1024;
  private static final int EXTENT_LABEL_INDEX = -1;
  private static final int MAX_ATTEMPTS = 200;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ThreadLocal<SlotCipher> ciphers;

  /** Differs from the shard's owner, so that the inventory does not list the arrays. */
  private final long[] owners;

  record SlotRead(Generation generation, int index, SlotValue output) {}

  private record LabeledIndex(Label label, int index) {}

  ArrayStorage(LeaderContext context, StorageNodes nodes) {
    this.context = context;
    this.nodes = nodes;
    byte[] labelKey = drawKey();
    byte[] itemKey = drawKey();
    ciphers = ThreadLocal.withInitial(() -> new SlotCipher(labelKey, itemKey));
    owners = context.random.longs(Membership.PROVIDER_COUNT).toArray();
  }

  byte[] drawKey() {
    byte[] key = new byte[SlotCipher.KEY_BYTES];
    context.random.nextBytes(key);
    return key;
  }

  SlotCipher getCipher() {
    return ciphers.get();
  }

  /** Fills the outputs of {@code reads}, with gets in label order. Any thread may call it. */
  CompletableFuture<Void> readSlots(List<SlotRead> reads, int maxLabelsPerGet, Executor executor) {
    SlotCipher cipher = getCipher();
    var labelsByNode = new TreeMap<Integer, List<LabeledIndex>>();
    for (int index = 0; index < reads.size(); index++) {
      SlotRead read = reads.get(index);
      Generation generation = read.generation();
      labelsByNode
          .computeIfAbsent(
              generation.nodeIds[generation.columns[read.index()]], _ -> new ArrayList<>())
          .add(new LabeledIndex(cipher.computeLabel(generation.number, read.index()), index));
    }
    var replies = new ArrayList<CompletableFuture<?>>();
    labelsByNode.forEach(
        (nodeId, labels) -> {
          labels.sort(Comparator.comparing(LabeledIndex::label));
          for (int start = 0; start < labels.size(); start += maxLabelsPerGet) {
            List<LabeledIndex> chunk =
                labels.subList(start, Math.min(labels.size(), start + maxLabelsPerGet));
            replies.add(
                sendRequest(
                        nodeId, new Request.Get(chunk.stream().map(LabeledIndex::label).toList()))
                    .thenAcceptAsync(
                        reply -> openItems(reads, chunk, (Response.Shares) reply), executor));
          }
        });
    return combineFutures(replies);
  }

  private void openItems(List<SlotRead> reads, List<LabeledIndex> chunk, Response.Shares reply) {
    SlotCipher cipher = getCipher();
    for (int rank = 0; rank < chunk.size(); rank++) {
      SlotRead read = reads.get(chunk.get(rank).index());
      byte[] item = Objects.requireNonNull(reply.shares().get(rank));
      read.output()
          .setBytes(
              cipher.transformItem(
                  Cipher.DECRYPT_MODE, read.generation().number, read.index(), item));
    }
  }

  /** Writes {@code generation} once it is assembled. Call it on the shard thread. */
  CompletableFuture<Void> writeGeneration(
      Generation generation, Request.Put.Stream stream, Executor executor) {
    Layout layout = nodes.chooseLayout(generation.provider, true);
    generation.nodeIds = layout.nodeIds();
    return generation.assembly.thenComposeAsync(
        _ -> sendPuts(generation, layout.stripeWidth(), stream), executor);
  }

  private CompletableFuture<Void> sendPuts(
      Generation generation, int width, Request.Put.Stream stream) {
    SlotCipher cipher = getCipher();
    SlotValue[] values = Objects.requireNonNull(generation.values);
    List<LabeledIndex> slots =
        IntStream.range(0, values.length)
            .mapToObj(
                index -> new LabeledIndex(cipher.computeLabel(generation.number, index), index))
            .sorted(Comparator.comparing(LabeledIndex::label))
            .toList();
    generation.columns = new byte[values.length];
    var items = new ArrayList<byte[]>(values.length);
    for (LabeledIndex slot : slots) {
      generation.columns[slot.index()] = (byte) (items.size() % width);
      items.add(
          cipher.transformItem(
              Cipher.ENCRYPT_MODE,
              generation.number,
              slot.index(),
              values[slot.index()].getBytes()));
    }
    var batch =
        new StripedBatch(
            width,
            slots.stream().map(LabeledIndex::label).toList(),
            IntStream.range(0, StripeCode.PARITY_COUNT * Math.ceilDiv(values.length, width))
                .mapToObj(index -> cipher.computeLabel(generation.number, values.length + index))
                .sorted()
                .toList());
    byte[][] pieces = batch.encodeColumns(items);
    Label extent = cipher.computeLabel(generation.number, EXTENT_LABEL_INDEX);
    var replies = new ArrayList<CompletableFuture<?>>();
    for (int column = 0; column < pieces.length; column++) {
      replies.add(
          sendRequest(
              generation.nodeIds[column],
              new Request.Put(
                  owners[generation.provider],
                  extent,
                  batch.listLabels(column),
                  pieces[column],
                  stream)));
    }
    return combineFutures(replies);
  }

  CompletableFuture<Void> deleteGenerations(List<Generation> generations) {
    var extentsByNode = new TreeMap<Integer, List<Label>>();
    for (Generation generation : generations) {
      Label extent = getCipher().computeLabel(generation.number, EXTENT_LABEL_INDEX);
      for (int nodeId : generation.nodeIds) {
        extentsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(extent);
      }
    }
    var replies = new ArrayList<CompletableFuture<?>>();
    extentsByNode.forEach(
        (nodeId, extents) -> replies.add(sendRequest(nodeId, new Request.Delete(extents))));
    return combineFutures(replies);
  }

  static CompletableFuture<Void> combineFutures(Collection<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Response> sendRequest(int nodeId, Request request) {
    var result = new CompletableFuture<Response>();
    context.executeInBatch(() -> sendAttempt(nodeId, request, 1, result));
    return result;
  }

  private void sendAttempt(
      int nodeId, Request request, int attempt, CompletableFuture<Response> result) {
    nodes.sendRequest(
        Objects.requireNonNull(nodes.findNode(nodeId)),
        request,
        TIMEOUT_NANOS,
        response -> {
          if (response instanceof Response.Done
              || (response instanceof Response.Shares reply
                  && reply.shares().stream().allMatch(Objects::nonNull))) {
            result.complete(response);
          } else if (attempt < MAX_ATTEMPTS) {
            context.addCount(ShardMetrics.Counter.FAILED_ROUNDS, 1);
            context.schedule(
                RETRY_DELAY_NANOS, () -> sendAttempt(nodeId, request, attempt + 1, result));
          } else {
            result.completeExceptionally(
                new IllegalStateException("node " + nodeId + " failed " + attempt + " attempts"));
          }
        });
  }
}
