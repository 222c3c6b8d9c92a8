package com.vadelma.vault.engine.workers;

import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.engine.workers.Message.JobId;
import com.vadelma.vault.engine.workers.Message.JobRate;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Encodes a {@link Message}: a type (1), then its components in order. Numbers have their full
 * width, and a list starts with its size (4).
 */
final class MessageCodec {
  private static final int START = 0;
  private static final int DECIDE = 1;
  private static final int POLL = 2;
  private static final int FINISHED = 3;
  private static final int FAILED = 4;
  private static final int BAD_SLOTS = 5;
  private static final int REFUSED = 6;
  private static final int DROPPED = 7;
  private static final int REPORT = 8;

  private static final int START_HEADER_BYTES = 45;

  private MessageCodec() {}

  static int countStartBytes(Message.Start start) {
    return START_HEADER_BYTES + SpecificationCodec.countPaddedBytes(start.specification());
  }

  static byte[] encodeMessage(Message message) {
    if (message instanceof Message.Start start) {
      byte[] padded = new byte[countStartBytes(start)];
      writeMessage(Unpooled.wrappedBuffer(padded).clear(), message);
      return padded;
    }
    ByteBuf output = Unpooled.buffer();
    writeMessage(output, message);
    return ByteBufUtil.getBytes(output);
  }

  private static void writeMessage(ByteBuf output, Message message) {
    switch (message) {
      case Message.Start start -> {
        writeId(output.writeByte(START), start.id()).writeInt(start.shard());
        writeConfiguration(output, start.configuration()).writeDouble(start.bytesPerSecond());
        SpecificationCodec.writeSpecification(output, start.specification());
      }
      case Message.Decide decide ->
          writeId(output.writeByte(DECIDE), decide.id()).writeBoolean(decide.isCommitted());
      case Message.Poll poll ->
          writeList(
              output.writeByte(POLL).writeLong(poll.runnerId()).writeLong(poll.nextSequence()),
              poll.jobs(),
              job -> output.writeLong(job.sequence()).writeDouble(job.bytesPerSecond()));
      case Message.Finished finished ->
          writeList(
              output.writeByte(FINISHED), finished.receipts(), each -> writeReceipt(output, each));
      case Message.Failed _ -> output.writeByte(FAILED);
      case Message.BadSlots bad ->
          writeList(
              output.writeByte(BAD_SLOTS),
              bad.slots(),
              id -> output.writeLong(id.counter()).writeInt(id.provider()).writeInt(id.rank()));
      case Message.Refused _ -> output.writeByte(REFUSED);
      case Message.Dropped _ -> output.writeByte(DROPPED);
      case Message.Report report -> {
        output.writeByte(REPORT).writeBoolean(report.acceptsJobs());
        writeConfiguration(output, report.configuration())
            .writeInt(report.jobCount())
            .writeLong(report.otherSlotCount())
            .writeDouble(report.slotsPerSecond())
            .writeLong(report.threadDelayNanos());
        writeList(
            output,
            report.progress(),
            job -> output.writeLong(job.slotCount()).writeBoolean(job.isAwaitingStraggler()));
      }
    }
  }

  /** Throws IllegalArgumentException or IndexOutOfBoundsException if {@code bytes} is malformed. */
  static Message decodeMessage(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    int type = input.readByte();
    return switch (type) {
      case START ->
          new Message.Start(
              readId(input),
              input.readInt(),
              readConfiguration(input),
              input.readDouble(),
              SpecificationCodec.readSpecification(input));
      case DECIDE -> new Message.Decide(readId(input), input.readBoolean());
      case POLL ->
          new Message.Poll(
              input.readLong(),
              input.readLong(),
              readList(input, () -> new JobRate(input.readLong(), input.readDouble())));
      case FINISHED -> new Message.Finished(readList(input, () -> readReceipt(input)));
      case FAILED -> new Message.Failed();
      case BAD_SLOTS ->
          new Message.BadSlots(
              readList(
                  input, () -> new SlotId(input.readLong(), input.readInt(), input.readInt())));
      case REFUSED -> new Message.Refused();
      case DROPPED -> new Message.Dropped();
      case REPORT ->
          new Message.Report(
              input.readBoolean(),
              readConfiguration(input),
              input.readInt(),
              input.readLong(),
              input.readDouble(),
              input.readLong(),
              readList(input, () -> new Message.Progress(input.readLong(), input.readBoolean())));
      default -> throw new IllegalArgumentException("message type " + type + " is unknown");
    };
  }

  private static ByteBuf writeId(ByteBuf output, JobId id) {
    return output.writeLong(id.runnerId()).writeLong(id.sequence());
  }

  private static JobId readId(ByteBuf input) {
    return new JobId(input.readLong(), input.readLong());
  }

  private static ByteBuf writeConfiguration(ByteBuf output, Configuration configuration) {
    return output
        .writeLong(configuration.membershipVersion())
        .writeLong(configuration.keyringDigest());
  }

  private static Configuration readConfiguration(ByteBuf input) {
    return new Configuration(input.readLong(), input.readLong());
  }

  private static void writeReceipt(ByteBuf output, WriteReceipt receipt) {
    writeLayout(output.writeInt(receipt.provider()), receipt.layout());
    writeLongs(output, receipt.incarnations());
    output.writeInt(receipt.slowColumns());
  }

  private static WriteReceipt readReceipt(ByteBuf input) {
    return new WriteReceipt(input.readInt(), readLayout(input), readLongs(input), input.readInt());
  }

  static void writeLayout(ByteBuf output, Layout layout) {
    writeList(output.writeInt(layout.width()), layout.nodeIds(), output::writeInt);
    output.writeInt(layout.incompleteColumns());
  }

  static Layout readLayout(ByteBuf input) {
    return new Layout(input.readInt(), readList(input, input::readInt), input.readInt());
  }

  static void writeLongs(ByteBuf output, long[] values) {
    output.writeInt(values.length);
    Arrays.stream(values).forEach(output::writeLong);
  }

  static long[] readLongs(ByteBuf input) {
    long[] values = new long[readCount(input)];
    Arrays.setAll(values, _ -> input.readLong());
    return values;
  }

  static <T> void writeList(ByteBuf output, List<T> elements, Consumer<T> writeElement) {
    output.writeInt(elements.size());
    elements.forEach(writeElement);
  }

  static <T> List<T> readList(ByteBuf input, Supplier<T> readElement) {
    int count = readCount(input);
    var elements = new ArrayList<T>(count);
    while (elements.size() < count) {
      elements.add(readElement.get());
    }
    return elements;
  }

  /** Reads a count of elements that can follow, which bounds each allocation. */
  static int readCount(ByteBuf input) {
    int count = input.readInt();
    if (count < 0 || count > input.readableBytes()) {
      throw new IllegalArgumentException(
          "count " + count + " does not fit the remaining " + input.readableBytes() + " bytes");
    }
    return count;
  }
}
