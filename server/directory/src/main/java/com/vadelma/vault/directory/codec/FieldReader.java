package com.vadelma.vault.directory.codec;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads what {@link FieldWriter} wrote. */
final class FieldReader {
  private final ByteBuffer buffer;

  FieldReader(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
  }

  boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  int readByte() {
    return Byte.toUnsignedInt(buffer.get());
  }

  int readFixedInt() {
    return buffer.getInt();
  }

  long readFixedLong() {
    return buffer.getLong();
  }

  double readDouble() {
    return buffer.getDouble();
  }

  void skipBytes(int byteCount) {
    buffer.position(buffer.position() + byteCount);
  }

  long readNumber() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += FieldWriter.PAYLOAD_BITS) {
      byte next = buffer.get();
      bits |= (next & (FieldWriter.CONTINUATION_FLAG - 1L)) << shift;
      if ((next & FieldWriter.CONTINUATION_FLAG) == 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IllegalArgumentException(
        "the varint before offset " + buffer.position() + " is longer than 10 bytes");
  }

  int readInt() {
    return Math.toIntExact(readNumber());
  }

  long readVersion() {
    return readFixedLong();
  }

  /** Returns {@code count} if that many elements can follow, which bounds each allocation. */
  int checkCount(int count) {
    if (count < 0 || count > buffer.remaining()) {
      throw new IllegalArgumentException(
          "count " + count + " does not fit the remaining " + buffer.remaining() + " bytes");
    }
    return count;
  }

  byte[] readBytes() {
    byte[] bytes = new byte[checkCount(readInt())];
    buffer.get(bytes);
    return bytes;
  }

  <T> List<T> readList(Supplier<T> readElement) {
    int count = checkCount(readInt());
    var elements = new ArrayList<T>(count);
    while (elements.size() < count) {
      elements.add(readElement.get());
    }
    return elements;
  }

  long[] readLongs() {
    long[] values = new long[checkCount(readInt())];
    Arrays.setAll(values, _ -> buffer.getLong());
    return values;
  }

  RecordTag readTag() {
    return new RecordTag(buffer.getLong(), buffer.getInt());
  }

  IdempotencyKey readKey() {
    return new IdempotencyKey(buffer.getLong(), buffer.getInt(), buffer.getLong());
  }

  ExtentName readName() {
    return new ExtentName(buffer.getLong(), readNumber(), readInt());
  }

  Layout readLayout() {
    return new Layout(readInt(), readList(this::readInt), readInt());
  }
}
