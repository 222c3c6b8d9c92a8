package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A provider of whole copies that holds a shard of millions of records in memory. It retains only
 * the shares of data extents, and each only until its first read. So it serves one leader, and no
 * retry after a lost reply.
 */
final class ReadOnceProvider {
  private static final Response.NodeState NODE_STATE = new Response.NodeState(1, false);
  private static final int CELLS_PER_BLOCK = 256;
  private static final int NO_CELL = 0;

  private final int provider;
  private final int shareBytes;
  private final SlotDecoder decoder;
  private final LongConsumer onShareWritten;
  private final LongConsumer onShareRead;
  private final Map<Integer, Map<Label, ExtentSummary>> summariesByNodeId = new HashMap<>();

  /** For each offset of an extent, the cell of {@link #blocks} that holds its share. */
  private final Long2ObjectMap<int[]> cellsByExtent = new Long2ObjectOpenHashMap<>();

  private final List<byte[]> blocks = new ArrayList<>();
  private final IntArrayList freeCells = new IntArrayList();
  private int lastCell = NO_CELL;

  /** The listeners receive the slot of each share of a data extent, once. */
  ReadOnceProvider(
      int provider,
      int shareBytes,
      SlotDecoder decoder,
      LongConsumer onShareWritten,
      LongConsumer onShareRead) {
    this.provider = provider;
    this.shareBytes = shareBytes;
    this.decoder = decoder;
    this.onShareWritten = onShareWritten;
    this.onShareRead = onShareRead;
  }

  Response handleRequest(int nodeId, Request request) {
    Map<Label, ExtentSummary> summaries =
        summariesByNodeId.computeIfAbsent(nodeId, _ -> new HashMap<>());
    switch (request) {
      case Request.Get get -> {
        var shares = new ArrayList<byte @Nullable []>();
        get.labels().forEach(label -> shares.add(takeShare(decoder.decodeSlot(provider, label))));
        return new Response.Shares(NODE_STATE, shares);
      }
      case Request.GetSlots get -> {
        return Response.Slots.selectSlots(
            NODE_STATE, get, label -> takeShare(decoder.decodeSlot(provider, label)));
      }
      case Request.ListExtents _ -> {
        return new Response.Extents(NODE_STATE, List.copyOf(summaries.values()));
      }
      case Request.Put put -> {
        summaries.compute(put.extent(), (_, summary) -> addToSummary(summary, put));
        if (put.stream() == Request.Put.Stream.DATA) {
          putShares(put);
        }
      }
      case Request.Delete delete -> {
        delete.extents().forEach(summaries::remove);
        delete.extents().forEach(this::deleteExtent);
      }
      default -> {}
    }
    return new Response.Done(NODE_STATE);
  }

  int countShares() {
    return lastCell - freeCells.size();
  }

  private static ExtentSummary addToSummary(@Nullable ExtentSummary summary, Request.Put put) {
    long digest = summary == null ? 0 : summary.labelDigest();
    for (Label label : put.labels()) {
      digest = label.toggleInDigest(digest);
    }
    return new ExtentSummary(
        put.extent(), put.labels().size() + (summary == null ? 0 : summary.shareCount()), digest);
  }

  private void putShares(Request.Put put) {
    for (int index = 0; index < put.labels().size(); index++) {
      long slot = decoder.decodeSlot(provider, put.labels().get(index));
      int[] cells =
          cellsByExtent.computeIfAbsent(
              Slots.getExtentNumber(slot), _ -> new int[Slots.MAX_EXTENT_SLOTS]);
      if (cells[Slots.getOffset(slot)] != NO_CELL) {
        // Another node has received the same put.
        return;
      }
      int cell = freeCells.isEmpty() ? ++lastCell : freeCells.popInt();
      if (cell / CELLS_PER_BLOCK == blocks.size()) {
        blocks.add(new byte[CELLS_PER_BLOCK * shareBytes]);
      }
      cells[Slots.getOffset(slot)] = cell;
      System.arraycopy(
          put.shares(), index * shareBytes, getBlock(cell), getOffset(cell), shareBytes);
      onShareWritten.accept(slot);
    }
  }

  private byte[] takeShare(long slot) {
    int[] cells = cellsByExtent.get(Slots.getExtentNumber(slot));
    if (cells == null || cells[Slots.getOffset(slot)] == NO_CELL) {
      throw new IllegalStateException(
          "slot " + slot + " is read twice at provider " + provider + ", or is in no data extent");
    }
    int cell = cells[Slots.getOffset(slot)];
    cells[Slots.getOffset(slot)] = NO_CELL;
    freeCells.add(cell);
    onShareRead.accept(slot);
    return Arrays.copyOfRange(getBlock(cell), getOffset(cell), getOffset(cell) + shareBytes);
  }

  private void deleteExtent(Label extent) {
    int[] cells = cellsByExtent.remove(decoder.decodeExtentNumber(provider, extent));
    if (cells != null) {
      Arrays.stream(cells).filter(cell -> cell != NO_CELL).forEach(freeCells::add);
    }
  }

  private byte[] getBlock(int cell) {
    return blocks.get(cell / CELLS_PER_BLOCK);
  }

  private int getOffset(int cell) {
    return cell % CELLS_PER_BLOCK * shareBytes;
  }
}
