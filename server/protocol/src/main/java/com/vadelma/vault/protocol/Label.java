package com.vadelma.vault.protocol;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The 16 pseudorandom bytes under which one provider files one share. Ordered as unsigned. */
public record Label(long high, long low) implements Comparable<Label> {
  public static final int BYTES = 16;

  /** Returns the label in the first {@link #BYTES} of {@code bytes}, which are big-endian. */
  public static Label fromBytes(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    return new Label(buffer.getLong(), buffer.getLong());
  }

  /** Returns the extent that holds the write probes of all leaders at the node {@code nodeId}. */
  public static Label getWriteProbeExtent(int nodeId) {
    return new Label(nodeId, 0);
  }

  public boolean namesWriteProbeExtent() {
    return low == 0;
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array();
  }

  /**
   * Adds this label to the digest of a set of labels, or removes it. An empty set's digest is 0.
   */
  public long toggleInDigest(long digest) {
    return digest ^ low;
  }

  @Override
  public int compareTo(Label other) {
    int order = Long.compareUnsigned(high, other.high);
    return order != 0 ? order : Long.compareUnsigned(low, other.low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
