package com.vadelma.vault.protocol;

import static com.vadelma.vault.protocol.WireFormat.readLabel;
import static com.vadelma.vault.protocol.WireFormat.readLabels;
import static com.vadelma.vault.protocol.WireFormat.writeLabel;
import static com.vadelma.vault.protocol.WireFormat.writeLabels;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * Encodes requests in the frames of {@link WireFormat}.
 *
 * <pre>
 * 1 Put:         owner (8) | extent (16) | list of labels (16) | length (4) | shares
 *                | stream (1) | zero (3)
 * 2 Get:         list of labels (16) | zero (1)
 * 3 Probe:       empty
 * 4 Delete:      list of extents (16)
 * 5 ListExtents: owner (8)
 * 6 ListLabels:  extent (16)
 * 7, 8 and 10:   the repairs of releases 0.1.0 to 0.4.0, which are rejected
 * 9 ListErasureTokens: empty
 * 11 GetSlots:   traffic class (1) | slot bytes (4) | list of [label (16) | mask (2)]
 * </pre>
 */
public final class RequestCodec {
  private static final int PUT = 1;
  private static final int GET = 2;
  private static final int PROBE = 3;
  private static final int DELETE = 4;
  private static final int LIST_EXTENTS = 5;
  private static final int LIST_LABELS = 6;
  private static final int REPAIR = 7;
  private static final int REPAIR_STRIPES = 8;
  private static final int LIST_ERASURE_TOKENS = 9;
  private static final int REPAIR_WITH_AGREEMENT = 10;
  private static final int GET_SLOTS = 11;

  private static final int MAX_FIXED_BYTES = WireFormat.HEADER_BYTES + 36;
  private static final int MASKED_LABEL_BYTES = Label.BYTES + Short.BYTES;

  private RequestCodec() {}

  /** Returns an upper bound on the size of the frame of {@code request}. */
  static int estimateFrameBytes(Request request) {
    return MAX_FIXED_BYTES
        + switch (request) {
          case Request.Put put -> put.labels().size() * Label.BYTES + put.shares().length;
          case Request.Get get -> get.labels().size() * Label.BYTES;
          case Request.GetSlots get -> get.getItemCount() * MASKED_LABEL_BYTES;
          case Request.Delete delete -> delete.extents().size() * Label.BYTES;
          case Request.Probe _,
              Request.ListExtents _,
              Request.ListLabels _,
              Request.ListErasureTokens _ ->
              0;
        };
  }

  /** Returns a whole frame, which the caller must release. */
  static ByteBuf encode(ByteBufAllocator allocator, long requestId, Request request) {
    ByteBuf frame = allocator.ioBuffer(estimateFrameBytes(request));
    WireFormat.startFrame(frame, requestId);
    switch (request) {
      case Request.Put put -> {
        writePutPrefix(frame, put, put.shares().length);
        writePutSuffix(frame.writeBytes(put.shares()), put);
      }
      case Request.GetSlots get -> writeGetSlots(frame, get);
      case Request.Get get -> {
        writeLabels(frame.writeByte(GET), get.labels());
        frame.writeByte(0);
      }
      case Request.Probe _ -> frame.writeByte(PROBE);
      case Request.ListErasureTokens _ -> frame.writeByte(LIST_ERASURE_TOKENS);
      case Request.Delete delete -> writeLabels(frame.writeByte(DELETE), delete.extents());
      case Request.ListExtents list -> frame.writeByte(LIST_EXTENTS).writeLong(list.owner());
      case Request.ListLabels list -> writeLabel(frame.writeByte(LIST_LABELS), list.extent());
    }
    return WireFormat.finishFrame(frame);
  }

  /** Like {@link #encode}, with {@code items} as the shares. It takes them over without a copy. */
  static ByteBuf encodePut(
      ByteBufAllocator allocator, long requestId, Request.Put put, ByteBuf items) {
    ByteBuf prefix = allocator.ioBuffer(estimateFrameBytes(put));
    WireFormat.startFrame(prefix, requestId);
    writePutPrefix(prefix, put, items.readableBytes());
    ByteBuf suffix = writePutSuffix(allocator.ioBuffer(Integer.BYTES), put);
    return WireFormat.finishFrame(
        allocator.compositeDirectBuffer().addComponents(true, prefix, items, suffix));
  }

  private static void writePutPrefix(ByteBuf frame, Request.Put put, int byteCount) {
    writeLabel(frame.writeByte(PUT).writeLong(put.owner()), put.extent());
    writeLabels(frame, put.labels());
    frame.writeInt(byteCount);
  }

  private static ByteBuf writePutSuffix(ByteBuf frame, Request.Put put) {
    return frame.writeByte(put.stream().ordinal()).writeMedium(0);
  }

  private static void writeGetSlots(ByteBuf frame, Request.GetSlots get) {
    frame.writeByte(GET_SLOTS).writeByte(get.trafficClass().ordinal());
    frame.writeInt(get.slotBytes()).writeInt(get.getItemCount());
    long[] labelWords = get.labelWords();
    for (int index = 0; index < get.getItemCount(); index++) {
      frame.writeLong(labelWords[2 * index]).writeLong(labelWords[2 * index + 1]);
      frame.writeShort(get.getMask(index));
    }
  }

  private static Request.GetSlots readGetSlots(ByteBuf frame) {
    TrafficClass trafficClass = readEnum(frame, TrafficClass.values(), "traffic class");
    int slotBytes = frame.readInt();
    short[] masks = new short[WireFormat.readCount(frame, MASKED_LABEL_BYTES)];
    long[] labelWords = new long[2 * masks.length];
    for (int index = 0; index < masks.length; index++) {
      labelWords[2 * index] = frame.readLong();
      labelWords[2 * index + 1] = frame.readLong();
      masks[index] = frame.readShort();
    }
    return new Request.GetSlots(labelWords, masks, slotBytes, trafficClass);
  }

  /**
   * Reads what follows the request id.
   *
   * @throws CorruptedFrameException or IndexOutOfBoundsException if the frame is malformed
   * @throws IllegalArgumentException if the frame is well-formed, but its fields exceed a limit
   */
  public static Request decode(ByteBuf frame) {
    int type = frame.readUnsignedByte();
    Request request =
        switch (type) {
          case PUT -> readPut(frame).copyToHeap();
          case GET -> readGet(frame);
          case GET_SLOTS -> readGetSlots(frame);
          case PROBE -> new Request.Probe();
          case DELETE -> new Request.Delete(readLabels(frame));
          case LIST_EXTENTS -> new Request.ListExtents(frame.readLong());
          case LIST_LABELS -> new Request.ListLabels(readLabel(frame));
          case LIST_ERASURE_TOKENS -> new Request.ListErasureTokens();
          case REPAIR, REPAIR_STRIPES, REPAIR_WITH_AGREEMENT -> throw createRepairRefusal();
          default -> throw new CorruptedFrameException("unknown request type " + type);
        };
    WireFormat.checkFullyRead(frame);
    return request;
  }

  private static Request.Get readGet(ByteBuf frame) {
    var get = new Request.Get(readLabels(frame));
    if (frame.readUnsignedByte() != 0) {
      throw createRepairRefusal();
    }
    return get;
  }

  /** An earlier release's gateway keeps its connection, as it must after an aborted conversion. */
  private static IllegalArgumentException createRepairRefusal() {
    return new IllegalArgumentException(
        "nodes no longer copy from each other; convert the cluster");
  }

  /** Returns whether what follows the request id is a put. */
  public static boolean isPut(ByteBuf frame) {
    return frame.getUnsignedByte(frame.readerIndex()) == PUT;
  }

  /** Like {@link #decode} for a frame that {@link #isPut}. The items are a view of the frame. */
  public static BufferPut decodePut(ByteBuf frame) {
    BufferPut put = readPut(frame.skipBytes(1));
    WireFormat.checkFullyRead(frame);
    return put;
  }

  private static BufferPut readPut(ByteBuf frame) {
    var put =
        new BufferPut(
            frame.readLong(),
            readLabel(frame),
            readLabels(frame),
            frame.readSlice(WireFormat.readCount(frame, 1)),
            readEnum(frame, Request.Put.Stream.values(), "put stream"));
    if (frame.readMedium() != 0) {
      throw new CorruptedFrameException(
          "a put names peers to forward to; upgrade the gateway, or remove its forward_writes");
    }
    return put;
  }

  private static <E extends Enum<E>> E readEnum(ByteBuf frame, E[] values, String fieldName) {
    int ordinal = frame.readUnsignedByte();
    if (ordinal >= values.length) {
      throw new CorruptedFrameException("unknown " + fieldName + " " + ordinal);
    }
    return values[ordinal];
  }
}
