package com.vadelma.vault.protocol;

import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.Response.NodeState;
import com.vadelma.vault.protocol.Response.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes replies in the frames of {@link WireFormat}.
 *
 * <pre>
 * every body:  incarnation (8) | low space (1) | used bytes (8) | spare bytes (8) | fields
 * 1 Done:      empty
 * 2 Shares:    list of [length (4), 0 if missing | share]
 * 3 Extents:   list of [extent (16) | share count (4) | label digest (8)]
 * 4 Labels:    list of labels (16)
 * 5 Rejected:  reason (string)
 * 6 Slots:     list of indexes of missing items (4) | slots
 * </pre>
 */
public final class ReplyCodec {
  /** The size of the type and body of {@link Response.Done}. */
  static final int DONE_BYTES = 2 + 3 * Long.BYTES;

  private static final int DONE = 1;
  private static final int SHARES = 2;
  private static final int EXTENTS = 3;
  private static final int LABELS = 4;
  static final int REJECTED = 5;
  private static final int SLOTS = 6;

  private static final int MIN_BUFFER_BYTES = 48;
  private static final int SUMMARY_BYTES = Label.BYTES + Integer.BYTES + Long.BYTES;

  private ReplyCodec() {}

  /** Returns a whole frame, which the caller must release. */
  public static ByteBuf encode(ByteBufAllocator allocator, long requestId, Reply reply) {
    ByteBuf frame = allocator.ioBuffer(MIN_BUFFER_BYTES + countShareBytes(reply));
    WireFormat.startFrame(frame, requestId);
    switch (reply) {
      case Response.Done _ -> writeState(frame, DONE, reply);
      case Response.Shares shares -> writeShares(writeState(frame, SHARES, reply), shares);
      case Response.Slots slots -> {
        writeState(frame, SLOTS, reply).writeInt(slots.missingItems().cardinality());
        slots.missingItems().stream().forEach(frame::writeInt);
        return WireFormat.finishFrame(
            allocator
                .compositeDirectBuffer()
                .addComponents(true, frame, slots.slots().retainedSlice()));
      }
      case Response.Extents extents ->
          WireFormat.writeList(
              writeState(frame, EXTENTS, reply), extents.extents(), ReplyCodec::writeSummary);
      case Response.Labels labels ->
          WireFormat.writeLabels(writeState(frame, LABELS, reply), labels.labels());
      case Response.Rejected rejected ->
          WireFormat.writeString(writeState(frame, REJECTED, reply), rejected.reason());
    }
    return WireFormat.finishFrame(frame);
  }

  /**
   * Reads what follows the request id, and checks that it is a valid answer to {@code request}.
   *
   * @param release the node's release version, for the reply's state
   * @throws CorruptedFrameException or IndexOutOfBoundsException if it is not
   */
  static Reply decode(ByteBuf frame, Request request, String release) {
    int type = frame.readUnsignedByte();
    if (type != REJECTED && type != getExpectedType(request)) {
      throw new CorruptedFrameException(
          "reply type " + type + " does not answer " + request.getClass().getSimpleName());
    }
    var state =
        new NodeState(
            frame.readLong(), frame.readBoolean(), frame.readLong(), frame.readLong(), release);
    Reply reply =
        switch (type) {
          case DONE -> new Response.Done(state);
          case SHARES -> new Response.Shares(state, readShares(frame, (Request.Get) request));
          case SLOTS -> readSlots(frame, (Request.GetSlots) request, state);
          case EXTENTS ->
              new Response.Extents(
                  state, WireFormat.readList(frame, SUMMARY_BYTES, ReplyCodec::readSummary));
          case LABELS -> new Response.Labels(state, WireFormat.readLabels(frame));
          default -> new Response.Rejected(state, WireFormat.readString(frame));
        };
    WireFormat.checkFullyRead(frame);
    return reply;
  }

  private static int getExpectedType(Request request) {
    return switch (request) {
      case Request.Get _ -> SHARES;
      case Request.GetSlots _ -> SLOTS;
      case Request.ListExtents _ -> EXTENTS;
      case Request.ListLabels _, Request.ListErasureTokens _ -> LABELS;
      case Request.Put _, Request.Probe _, Request.Delete _ -> DONE;
    };
  }

  private static ByteBuf writeState(ByteBuf frame, int type, Reply reply) {
    NodeState state = reply.state();
    return frame
        .writeByte(type)
        .writeLong(state.incarnation())
        .writeBoolean(state.lowSpace())
        .writeLong(state.usedBytes())
        .writeLong(state.spareBytes());
  }

  private static int countShareBytes(Reply reply) {
    int byteCount = 0;
    if (reply instanceof Response.Shares shares) {
      for (byte[] share : shares.shares()) {
        byteCount += Integer.BYTES + (share == null ? 0 : share.length);
      }
    }
    return byteCount;
  }

  private static void writeShares(ByteBuf frame, Response.Shares shares) {
    frame.writeInt(shares.shares().size());
    for (byte[] share : shares.shares()) {
      if (share == null) {
        frame.writeInt(0);
      } else {
        frame.writeInt(share.length).writeBytes(share);
      }
    }
  }

  private static List<byte @Nullable []> readShares(ByteBuf frame, Request.Get request) {
    int count = frame.readInt();
    if (count != request.labels().size()) {
      throw new CorruptedFrameException(
          "the reply has " + count + " shares for " + request.labels().size() + " labels");
    }
    List<byte @Nullable []> shares = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      int shareBytes = frame.getInt(frame.readerIndex());
      if (shareBytes > WireFormat.MAX_SHARE_BYTES) {
        throw new CorruptedFrameException(
            "a share has " + shareBytes + " bytes; the limit is " + WireFormat.MAX_SHARE_BYTES);
      }
      byte[] share = WireFormat.readBytes(frame);
      shares.add(share.length == 0 ? null : share);
    }
    return shares;
  }

  /** The reply's buffer is a view of {@code frame}. */
  private static Response.Slots readSlots(ByteBuf frame, Request.GetSlots get, NodeState state) {
    var missingItems = new BitSet(0);
    for (int count = WireFormat.readCount(frame, Integer.BYTES); count > 0; count--) {
      missingItems.set(Objects.checkIndex(frame.readInt(), get.getItemCount()));
    }
    return new Response.Slots(state, missingItems, frame.readSlice(get.countSelectedBytes()));
  }

  private static void writeSummary(ByteBuf frame, ExtentSummary summary) {
    WireFormat.writeLabel(frame, summary.extent());
    frame.writeInt(summary.shareCount()).writeLong(summary.labelDigest());
  }

  private static ExtentSummary readSummary(ByteBuf frame) {
    return new ExtentSummary(WireFormat.readLabel(frame), frame.readInt(), frame.readLong());
  }
}
