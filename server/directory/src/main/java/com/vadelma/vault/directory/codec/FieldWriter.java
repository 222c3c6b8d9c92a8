package com.vadelma.vault.directory.codec;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Writes the fields of commands. A number is a ZigZag LEB128 varint of 1 to 10 bytes. */
final class FieldWriter {
  static final int PAYLOAD_BITS = 7;
  static final int CONTINUATION_FLAG = 1 << PAYLOAD_BITS;

  private final ByteBuffer buffer;

  FieldWriter(int maxBytes) {
    buffer = ByteBuffer.allocate(maxBytes);
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  void writeByte(int value) {
    buffer.put((byte) value);
  }

  void writeFixedInt(int value) {
    buffer.putInt(value);
  }

  void writeFixedLong(long value) {
    buffer.putLong(value);
  }

  void writeDouble(double value) {
    buffer.putDouble(value);
  }

  void writeZeros(int byteCount) {
    buffer.position(buffer.position() + byteCount);
  }

  void writeNumber(long value) {
    long bits = (value << 1) ^ (value >> (Long.SIZE - 1));
    for (; bits >>> PAYLOAD_BITS != 0; bits >>>= PAYLOAD_BITS) {
      buffer.put((byte) (bits | CONTINUATION_FLAG));
    }
    buffer.put((byte) bits);
  }

  /** A variable width would let the backup's size show which stores of a split are cover. */
  void writeVersion(long version) {
    writeFixedLong(version);
  }

  void writeBytes(byte[] bytes) {
    writeNumber(bytes.length);
    buffer.put(bytes);
  }

  <T> void writeList(List<T> elements, Consumer<T> writeElement) {
    writeNumber(elements.size());
    elements.forEach(writeElement);
  }

  void writeLongs(long[] values) {
    writeNumber(values.length);
    Arrays.stream(values).forEach(buffer::putLong);
  }

  void writeTag(RecordTag tag) {
    buffer.putLong(tag.high()).putInt(tag.low());
  }

  void writeKey(IdempotencyKey key) {
    buffer.putLong(key.high()).putInt(key.low()).putLong(key.fingerprint());
  }

  void writeName(ExtentName name) {
    buffer.putLong(name.epoch());
    writeNumber(name.counter());
    writeNumber(name.keyGeneration());
  }

  void writeLayout(Layout layout) {
    writeNumber(layout.width());
    writeList(layout.nodeIds(), nodeId -> writeNumber(nodeId));
    writeNumber(layout.incompleteColumns());
  }
}
