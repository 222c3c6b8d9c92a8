package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.protocol.StripeCode;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Honest providers with fixed latencies and no object per share, so that millions of records fit in
 * memory. They decode each label with the keyring, store one copy of each share by its slot, and
 * compute parity when it is read. Backup shares are only counted. Keys must not be rotated.
 */
final class CompactProviders implements StorageTransport {
  private static final long PUT_NANOS = MILLISECONDS.toNanos(3);
  private static final long REPAIR_NANOS = MILLISECONDS.toNanos(100);
  private static final long OTHER_REQUEST_NANOS = MILLISECONDS.toNanos(1);
  private static final int BLOCK_SLOTS = 256;

  private final EventQueue events;
  private final Supplier<PageTable> pages;
  private final ItemNames names;
  private final int keyGeneration;
  private final Contents contents;

  /** Gives the nanoseconds by which a node answers a request later than usual. */
  ToLongBiFunction<StorageMember, Request> extraDelay = (_, _) -> 0;

  /** All state of the providers. */
  static final class Contents implements Serializable {
    private static final long serialVersionUID = 1;

    private final Map<Integer, Node> nodesById = new HashMap<>();

    /** By extent number: the shares by provider and block of slots. */
    private final Map<Long, byte[][][]> blocksByExtent = new HashMap<>();
  }

  private static final class Node implements Serializable {
    private static final long serialVersionUID = 1;

    final Map<ExtentLabel, Copy> copies = new LinkedHashMap<>();
    long incarnation = 1;
    boolean isLost;
  }

  private record ExtentLabel(long high, long low) implements Serializable {
    ExtentLabel(Label label) {
      this(label.high(), label.low());
    }
  }

  /** What one node holds of one extent. */
  private static final class Copy implements Serializable {
    private static final long serialVersionUID = 1;

    /** See {@link #computePieceIndex}. */
    final BitSet pieceIndexes = new BitSet();

    int pieceCount;
    long labelDigest;
  }

  CompactProviders(
      EventQueue events,
      Supplier<PageTable> pages,
      ItemNames names,
      int keyGeneration,
      Contents contents) {
    this.events = events;
    this.pages = pages;
    this.names = names;
    this.keyGeneration = keyGeneration;
    this.contents = contents;
  }

  /** Gives the node a new incarnation, with its data intact. */
  void restartNode(StorageMember member) {
    getNode(member).incarnation++;
  }

  /** Makes the node refuse all further connections. */
  void loseNode(StorageMember member) {
    getNode(member).isLost = true;
  }

  private Node getNode(StorageMember member) {
    return contents.nodesById.computeIfAbsent(member.id(), _ -> new Node());
  }

  @Override
  public void send(
      StorageMember member, Request request, long timeoutNanos, Consumer<Response> callback) {
    long latencyNanos =
        switch (request) {
          case Request.Put _ -> PUT_NANOS;
          case Request.Repair _, Request.RepairStripes _ -> REPAIR_NANOS;
          default -> OTHER_REQUEST_NANOS;
        };
    long totalNanos = latencyNanos + extraDelay.applyAsLong(member, request);
    events.schedule(
        latencyNanos,
        () -> {
          Response response = handleRequest(member, request);
          events.schedule(
              Math.min(totalNanos, timeoutNanos) - latencyNanos,
              () ->
                  callback.accept(
                      totalNanos > timeoutNanos ? new Response.Unreachable("timeout") : response));
        });
  }

  private Response handleRequest(StorageMember member, Request request) {
    Node node = getNode(member);
    if (node.isLost) {
      return new Response.Unreachable("connection refused");
    }
    int provider = member.provider();
    var state = new Response.NodeState(node.incarnation, false);
    switch (request) {
      case Request.Get get -> {
        var pieces = new ArrayList<byte @Nullable []>();
        get.labels().forEach(label -> pieces.add(readPiece(provider, label)));
        return new Response.Shares(state, pieces);
      }
      case Request.GetSlots get -> {
        return Response.Slots.selectSlots(state, get, label -> readPiece(provider, label));
      }
      case Request.ListExtents _ -> {
        return new Response.Extents(state, listExtents(node));
      }
      case Request.ListLabels list -> {
        return new Response.Labels(state, listLabels(provider, node, list.extent()));
      }
      case Request.Put put -> putPieces(member, put);
      case Request.Delete delete ->
          delete.extents().forEach(extent -> deleteExtent(member, extent));
      case Request.Repair repair -> repairCopy(member, repair);
      case Request.RepairStripes repair -> {
        Copy copy = getCopy(node, repair.extent());
        repair.batches().stream()
            .flatMap(batch -> batch.labels().listLabels(repair.column()).stream())
            .forEach(label -> addPiece(copy, label, decodeLabel(provider, label)));
      }
      case Request.Probe _, Request.ListErasureTokens _ -> {}
    }
    return new Response.Done(state);
  }

  private static Copy getCopy(Node node, Label extent) {
    return node.copies.computeIfAbsent(new ExtentLabel(extent), _ -> new Copy());
  }

  private static List<Response.ExtentSummary> listExtents(Node node) {
    var summaries = new ArrayList<Response.ExtentSummary>();
    node.copies.forEach(
        (label, copy) ->
            summaries.add(
                new Response.ExtentSummary(
                    new Label(label.high(), label.low()), copy.pieceCount, copy.labelDigest)));
    return summaries;
  }

  private List<Label> listLabels(int provider, Node node, Label extent) {
    ItemId extentId = names.decodeExtentLabel(provider, extent);
    return node.copies.getOrDefault(new ExtentLabel(extent), new Copy()).pieceIndexes.stream()
        .mapToObj(
            index -> names.computePieceLabel(provider, keyGeneration, toPieceId(extentId, index)))
        .toList();
  }

  private void putPieces(StorageMember member, Request.Put put) {
    Copy copy = getCopy(getNode(member), put.extent());
    int offset = 0;
    for (Label label : put.labels()) {
      if (put.stream() == Request.Put.Stream.BACKUP) {
        countPiece(copy, label);
        continue;
      }
      ItemId id = decodeLabel(member.provider(), label);
      addPiece(copy, label, id);
      if (id.kind() == ItemId.KIND_DATA) {
        writeShare(member.provider(), id.sequence(), put.shares(), offset);
      }
      offset += ScaledShard.PAGE_BYTES;
    }
  }

  private static void addPiece(Copy copy, Label label, ItemId id) {
    int index = computePieceIndex(id);
    if (!copy.pieceIndexes.get(index)) {
      copy.pieceIndexes.set(index);
      countPiece(copy, label);
    }
  }

  private static void countPiece(Copy copy, Label label) {
    copy.pieceCount++;
    copy.labelDigest = label.toggleInDigest(copy.labelDigest);
  }

  /** Replaces the node's copy with the largest one among the sources, if that is larger. */
  private void repairCopy(StorageMember member, Request.Repair repair) {
    Copy target = getCopy(getNode(member), repair.extent());
    for (Request.Source source : repair.sources()) {
      // The port of a simulated member is its id.
      Node node = contents.nodesById.getOrDefault(source.port(), new Node());
      Copy copy = node.copies.get(new ExtentLabel(repair.extent()));
      if (copy != null && copy.pieceCount > target.pieceCount) {
        target.pieceIndexes.clear();
        target.pieceIndexes.or(copy.pieceIndexes);
        target.pieceCount = copy.pieceCount;
        target.labelDigest = copy.labelDigest;
      }
    }
  }

  private void deleteExtent(StorageMember member, Label extent) {
    getNode(member).copies.remove(new ExtentLabel(extent));
    ItemId id = names.decodeExtentLabel(member.provider(), extent);
    // Keeps the shares if only a surplus copy is deleted.
    if (id.kind() == ItemId.KIND_DATA && pages.get().findExtent(id.sequence()) == null) {
      contents.blocksByExtent.remove(id.sequence());
    }
  }

  private void writeShare(int provider, long slot, byte[] source, int sourceOffset) {
    byte[][] blocks =
        contents
            .blocksByExtent
            .computeIfAbsent(
                Slots.getExtentNumber(slot),
                _ -> new byte[Slots.SHARE_COUNT][Slots.MAX_EXTENT_SLOTS / BLOCK_SLOTS][])[provider];
    int blockIndex = Slots.getOffset(slot) / BLOCK_SLOTS;
    if (blocks[blockIndex] == null) {
      blocks[blockIndex] = new byte[BLOCK_SLOTS * ScaledShard.PAGE_BYTES];
    }
    System.arraycopy(
        source, sourceOffset, blocks[blockIndex], computeBlockOffset(slot), ScaledShard.PAGE_BYTES);
  }

  private byte @Nullable [] readPiece(int provider, Label label) {
    ItemId id = decodeLabel(provider, label);
    if (id.kind() == ItemId.KIND_PARITY) {
      return computeParity(provider, id.sequence() / StripeCode.PARITY_COUNT, label);
    }
    long slot = id.sequence();
    byte[][][] blocks = contents.blocksByExtent.get(Slots.getExtentNumber(slot));
    byte[] block = blocks == null ? null : blocks[provider][Slots.getOffset(slot) / BLOCK_SLOTS];
    int offset = computeBlockOffset(slot);
    return block == null
        ? null
        : Arrays.copyOfRange(block, offset, offset + ScaledShard.PAGE_BYTES);
  }

  /** Returns the parity piece {@code label} of the batch that contains {@code slot}. */
  private byte @Nullable [] computeParity(int provider, long slot, Label label) {
    Extent extent = pages.get().findExtent(Slots.getExtentNumber(slot));
    if (extent == null) {
      return null;
    }
    List<@Nullable Label> stripe =
        names.listStripes(provider, extent, extent.getBatches().getBatchOf(slot)).stream()
            .filter(labels -> labels.contains(label))
            .findFirst()
            .orElseThrow();
    int width = stripe.size() - StripeCode.PARITY_COUNT;
    var shares = new ArrayList<byte[]>();
    for (Label shareLabel : stripe.subList(0, width)) {
      if (shareLabel != null) {
        shares.add(Objects.requireNonNull(readPiece(provider, shareLabel)));
      }
    }
    byte[][] parity = new byte[StripeCode.PARITY_COUNT][ScaledShard.PAGE_BYTES];
    StripeCode.computeParity(shares, parity[0], parity[1]);
    return parity[stripe.indexOf(label) - width];
  }

  private ItemId decodeLabel(int provider, Label label) {
    return names.decodePieceLabel(provider, keyGeneration, label);
  }

  private static int computeBlockOffset(long slot) {
    return Slots.getOffset(slot) % BLOCK_SLOTS * ScaledShard.PAGE_BYTES;
  }

  /** Numbers the pieces of one extent: first its shares, then its parity pieces. */
  private static int computePieceIndex(ItemId id) {
    return id.kind() == ItemId.KIND_DATA
        ? Slots.getOffset(id.sequence())
        : Slots.MAX_EXTENT_SLOTS
            + (int) (id.sequence() % (StripeCode.PARITY_COUNT * Slots.MAX_EXTENT_SLOTS));
  }

  private static ItemId toPieceId(ItemId extent, int pieceIndex) {
    long firstSlot = Slots.of(extent.sequence(), 0);
    return pieceIndex < Slots.MAX_EXTENT_SLOTS
        ? new ItemId(ItemId.KIND_DATA, extent.shard(), extent.epoch(), firstSlot + pieceIndex)
        : new ItemId(
            ItemId.KIND_PARITY,
            extent.shard(),
            extent.epoch(),
            StripeCode.PARITY_COUNT * firstSlot + pieceIndex - Slots.MAX_EXTENT_SLOTS);
  }
}
