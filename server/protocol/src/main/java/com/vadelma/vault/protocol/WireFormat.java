package com.vadelma.vault.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The framing and the field types of the storage protocol. Integers are big-endian.
 *
 * <pre>
 * frame:  length of the rest (4) | version (1) | request id (8) | type (1) | body
 * list:   count (4) | elements
 * string: length (1) | UTF-8
 * </pre>
 */
public final class WireFormat {
  /** The largest frame, length field included. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  /** The largest share or item. */
  public static final int MAX_SHARE_BYTES = 512 << 10;

  static final int HEADER_BYTES = 14;

  private static final int VERSION = 1;
  private static final int MAX_STRING_BYTES = 255;
  private static final int MAX_CONSOLIDATED_FLUSHES = 16;

  // Large enough that a typical Put takes one read call.
  private static final int MIN_READ_BYTES = 64 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  private WireFormat() {}

  /** Adds handlers that cut the input into frames and merge flushes into one system call. */
  public static void addFraming(Channel channel) {
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
    var decoder =
        new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    channel
        .pipeline()
        .addLast(new FlushConsolidationHandler(MAX_CONSOLIDATED_FLUSHES, true), decoder);
  }

  /** Checks the version of a frame whose length field was stripped, and reads its request id. */
  public static long readRequestId(ByteBuf frame) {
    int version = frame.readUnsignedByte();
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "the peer speaks protocol version %d, not %d; run the same release on both nodes"
              .formatted(version, VERSION));
    }
    return frame.readLong();
  }

  /** Writes the header up to the type; {@link #finishFrame} fills in the length. */
  static void startFrame(ByteBuf frame, long requestId) {
    frame.writeInt(0).writeByte(VERSION).writeLong(requestId);
  }

  static ByteBuf finishFrame(ByteBuf frame) {
    return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
  }

  static void writeLabel(ByteBuf frame, Label label) {
    frame.writeLong(label.high()).writeLong(label.low());
  }

  static Label readLabel(ByteBuf frame) {
    return new Label(frame.readLong(), frame.readLong());
  }

  static void writeLabels(ByteBuf frame, List<Label> labels) {
    writeList(frame, labels, WireFormat::writeLabel);
  }

  static List<Label> readLabels(ByteBuf frame) {
    return readList(frame, Label.BYTES, WireFormat::readLabel);
  }

  static <T> void writeList(ByteBuf frame, List<T> elements, BiConsumer<ByteBuf, T> writer) {
    frame.writeInt(elements.size());
    for (T element : elements) {
      writer.accept(frame, element);
    }
  }

  static <T> List<T> readList(ByteBuf frame, int minElementBytes, Function<ByteBuf, T> reader) {
    int count = readCount(frame, minElementBytes);
    var elements = new ArrayList<T>(count);
    for (int index = 0; index < count; index++) {
      elements.add(reader.apply(frame));
    }
    return elements;
  }

  /** Reads a count and checks it against the bytes left, so that it is safe to allocate for. */
  static int readCount(ByteBuf frame, int minElementBytes) {
    int count = frame.readInt();
    if (count < 0 || count > frame.readableBytes() / minElementBytes) {
      throw new CorruptedFrameException(
          "count " + count + " exceeds the " + frame.readableBytes() + " bytes left in the frame");
    }
    return count;
  }

  static byte[] readBytes(ByteBuf frame) {
    byte[] bytes = new byte[readCount(frame, 1)];
    frame.readBytes(bytes);
    return bytes;
  }

  /** Writes at most 255 bytes of {@code text}. */
  static void writeString(ByteBuf frame, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    int length = Math.min(bytes.length, MAX_STRING_BYTES);
    frame.writeByte(length).writeBytes(bytes, 0, length);
  }

  static String readString(ByteBuf frame) {
    return sanitizeText(
        frame.readString(frame.readUnsignedByte(), StandardCharsets.UTF_8), MAX_STRING_BYTES);
  }

  /**
   * Makes a provider's {@code text} safe for a log: cuts it to {@code maxChars}, and replaces
   * control and format characters and line separators.
   */
  public static String sanitizeText(String text, int maxChars) {
    return text.substring(0, Math.min(text.length(), maxChars))
        .replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
  }

  static void checkFullyRead(ByteBuf frame) {
    if (frame.isReadable()) {
      throw new CorruptedFrameException(frame.readableBytes() + " bytes follow the message");
    }
  }
}
