package com.vadelma.vault.migration.directory;

import java.nio.ByteBuffer;

/** Codes each value of a sequence as the varint of its difference from the previous one. */
final class DeltaCoder {
  private static final int PAYLOAD_BITS = 7;
  private static final int CONTINUATION_FLAG = 1 << PAYLOAD_BITS;

  private long previous;

  void writeValue(ByteBuffer output, long value) {
    writeVarint(output, value - previous);
    previous = value;
  }

  long readValue(ByteBuffer input) {
    previous += readVarint(input);
    return previous;
  }

  /** Writes {@code value} as ZigZag LEB128, in 1 byte for -64 to 63 and at most 10. */
  static void writeVarint(ByteBuffer output, long value) {
    long bits = (value << 1) ^ (value >> (Long.SIZE - 1));
    for (; bits >>> PAYLOAD_BITS != 0; bits >>>= PAYLOAD_BITS) {
      output.put((byte) (bits | CONTINUATION_FLAG));
    }
    output.put((byte) bits);
  }

  static long readVarint(ByteBuffer input) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += PAYLOAD_BITS) {
      byte next = input.get();
      bits |= (next & (CONTINUATION_FLAG - 1L)) << shift;
      if ((next & CONTINUATION_FLAG) == 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IllegalArgumentException(
        "the varint before offset " + input.position() + " is longer than 10 bytes");
  }
}
