package com.vadelma.vault.protocol;

import static com.vadelma.vault.protocol.WireFormat.readLabel;
import static com.vadelma.vault.protocol.WireFormat.readLabels;
import static com.vadelma.vault.protocol.WireFormat.writeLabel;
import static com.vadelma.vault.protocol.WireFormat.writeLabels;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/**
 * Encodes requests in the frames of {@link WireFormat}.
 *
 * <pre>
 * 1 Put:         owner (8) | extent (16) | list of labels (16) | length (4) | shares
 *                | stream (1) | zero (3)
 * 2 Get:         list of labels (16) | mode (1)
 * 3 Probe:       empty
 * 4 Delete:      list of extents (16)
 * 5 ListExtents: owner (8)
 * 6 ListLabels:  extent (16)
 * 7 Repair:      owner (8) | extent (16) | list of peers | data pieces (1) | row (1)
 * 8 RepairStripes: owner (8) | extent (16) | column (1) | list of [column (1) | peer]
 *                  | list of batches
 * 9 ListErasureTokens: empty
 * 10 Repair that requires agreement: as 7
 * 11 GetSlots:   traffic class (1) | slot bytes (4) | list of [label (16) | mask (2)]
 * peer:          name | host | port (2)
 * batch:         width (1) | list of share labels (16) | list of parity labels (16)
 *                | length (4) | digest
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
  private static final int MIN_SOURCE_BYTES = 4;
  private static final int MAX_SOURCE_BYTES = 514;
  private static final int FIXED_BATCH_BYTES = 13;

  private RequestCodec() {}

  /** Returns an upper bound on the size of the frame of {@code request}. */
  static int estimateFrameBytes(Request request) {
    return MAX_FIXED_BYTES
        + switch (request) {
          case Request.Put put -> put.labels().size() * Label.BYTES + put.shares().length;
          case Request.Get get -> get.labels().size() * Label.BYTES;
          case Request.GetSlots get -> get.getItemCount() * MASKED_LABEL_BYTES;
          case Request.Delete delete -> delete.extents().size() * Label.BYTES;
          case Request.Repair repair -> repair.sources().size() * MAX_SOURCE_BYTES;
          case Request.RepairStripes repair ->
              repair.sources().size() * (1 + MAX_SOURCE_BYTES)
                  + repair.batches().stream().mapToInt(RequestCodec::countBatchBytes).sum();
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
        frame.writeByte(get.mode().ordinal());
      }
      case Request.Probe _ -> frame.writeByte(PROBE);
      case Request.ListErasureTokens _ -> frame.writeByte(LIST_ERASURE_TOKENS);
      case Request.Delete delete -> writeLabels(frame.writeByte(DELETE), delete.extents());
      case Request.ListExtents list -> frame.writeByte(LIST_EXTENTS).writeLong(list.owner());
      case Request.ListLabels list -> writeLabel(frame.writeByte(LIST_LABELS), list.extent());
      case Request.Repair repair -> {
        frame.writeByte(repair.requiresAgreement() ? REPAIR_WITH_AGREEMENT : REPAIR);
        writeLabel(frame.writeLong(repair.owner()), repair.extent());
        WireFormat.writeList(frame, repair.sources(), RequestCodec::writeSource);
        frame.writeByte(repair.dataPieceCount()).writeByte(repair.row());
      }
      case Request.RepairStripes repair -> writeRepairStripes(frame, repair);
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
          case GET ->
              new Request.Get(
                  readLabels(frame), readEnum(frame, Request.Get.Mode.values(), "get mode"));
          case GET_SLOTS -> readGetSlots(frame);
          case PROBE -> new Request.Probe();
          case DELETE -> new Request.Delete(readLabels(frame));
          case LIST_EXTENTS -> new Request.ListExtents(frame.readLong());
          case LIST_LABELS -> new Request.ListLabels(readLabel(frame));
          case LIST_ERASURE_TOKENS -> new Request.ListErasureTokens();
          case REPAIR, REPAIR_WITH_AGREEMENT -> readRepair(frame, type == REPAIR_WITH_AGREEMENT);
          case REPAIR_STRIPES -> readRepairStripes(frame);
          default -> throw new CorruptedFrameException("unknown request type " + type);
        };
    WireFormat.checkFullyRead(frame);
    return request;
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

  private static void writeSource(ByteBuf frame, Request.Source source) {
    WireFormat.writeString(frame, source.name());
    WireFormat.writeString(frame, source.host());
    frame.writeShort(source.port());
  }

  private static <E extends Enum<E>> E readEnum(ByteBuf frame, E[] values, String fieldName) {
    int ordinal = frame.readUnsignedByte();
    if (ordinal >= values.length) {
      throw new CorruptedFrameException("unknown " + fieldName + " " + ordinal);
    }
    return values[ordinal];
  }

  private static Request.Repair readRepair(ByteBuf frame, boolean requiresAgreement) {
    try {
      return new Request.Repair(
          frame.readLong(),
          readLabel(frame),
          readSources(frame),
          frame.readUnsignedByte(),
          frame.readUnsignedByte(),
          requiresAgreement);
    } catch (IllegalArgumentException e) {
      throw new CorruptedFrameException(e);
    }
  }

  private static int countBatchBytes(Request.DigestedBatch batch) {
    int labelCount = batch.labels().shareLabels().size() + batch.labels().parityLabels().size();
    return FIXED_BATCH_BYTES + labelCount * Label.BYTES + batch.digest().length;
  }

  private static void writeRepairStripes(ByteBuf frame, Request.RepairStripes repair) {
    writeLabel(frame.writeByte(REPAIR_STRIPES).writeLong(repair.owner()), repair.extent());
    WireFormat.writeList(
        frame.writeByte(repair.column()),
        repair.sources(),
        (output, source) -> writeSource(output.writeByte(source.column()), source.source()));
    WireFormat.writeList(frame, repair.batches(), RequestCodec::writeBatch);
  }

  private static void writeBatch(ByteBuf frame, Request.DigestedBatch batch) {
    writeLabels(frame.writeByte(batch.labels().width()), batch.labels().shareLabels());
    writeLabels(frame, batch.labels().parityLabels());
    frame.writeInt(batch.digest().length).writeBytes(batch.digest());
  }

  private static Request.RepairStripes readRepairStripes(ByteBuf frame) {
    try {
      return new Request.RepairStripes(
          frame.readLong(),
          readLabel(frame),
          frame.readUnsignedByte(),
          WireFormat.readList(
              frame,
              1 + MIN_SOURCE_BYTES,
              input -> new Request.ColumnSource(input.readUnsignedByte(), readSource(input))),
          WireFormat.readList(frame, FIXED_BATCH_BYTES, RequestCodec::readBatch));
    } catch (IllegalArgumentException e) {
      throw new CorruptedFrameException(e);
    }
  }

  private static Request.DigestedBatch readBatch(ByteBuf frame) {
    return new Request.DigestedBatch(
        new StripedBatch(frame.readUnsignedByte(), readLabels(frame), readLabels(frame)),
        WireFormat.readBytes(frame));
  }

  private static List<Request.Source> readSources(ByteBuf frame) {
    return WireFormat.readList(frame, MIN_SOURCE_BYTES, RequestCodec::readSource);
  }

  private static Request.Source readSource(ByteBuf frame) {
    return new Request.Source(
        WireFormat.readString(frame), WireFormat.readString(frame), frame.readUnsignedShort());
  }
}
