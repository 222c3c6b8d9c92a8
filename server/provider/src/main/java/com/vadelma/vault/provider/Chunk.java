package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Up to 256 consecutive shares of one extent in a segment. The final fields never change, so any
 * thread may read shares; the other fields belong to the {@link Catalog}.
 */
final class Chunk {
  static final int INDEX_BITS = 8;
  static final int MAX_SHARES = 1 << INDEX_BITS;

  final Segment segment;
  final int offset;
  final long owner;
  final Label extent;
  final int shareBytes;
  private final long[] labelWords;
  private final int[] checksums;

  int id;
  int liveShareCount;

  /** Creates a chunk whose labels and checksums the caller sets before it publishes the chunk. */
  Chunk(Segment segment, int offset, long owner, Label extent, int shareBytes, int shareCount) {
    this.segment = segment;
    this.offset = offset;
    this.owner = owner;
    this.extent = extent;
    this.shareBytes = shareBytes;
    labelWords = new long[2 * shareCount];
    checksums = new int[shareCount];
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  void setShare(int index, Label label, int checksum) {
    labelWords[2 * index] = label.high();
    labelWords[2 * index + 1] = label.low();
    checksums[index] = checksum;
  }

  int getShareCount() {
    return checksums.length;
  }

  Label getLabel(int index) {
    return new Label(labelWords[2 * index], labelWords[2 * index + 1]);
  }

  int getChecksum(int index) {
    return checksums[index];
  }

  /** Returns the size on disk, header included. */
  int getLength() {
    return ChunkFormat.computeLength(getShareCount(), shareBytes);
  }

  int getSharePosition(int index) {
    return offset + ChunkFormat.computeHeaderBytes(getShareCount()) + index * shareBytes;
  }

  /**
   * Returns whether all shares, live or dead, are readable and match their checksums. Reads through
   * {@code buffer}, which must have room for one share.
   */
  boolean areSharesIntact(ByteBuffer buffer) {
    int sharesPerRead = buffer.capacity() / shareBytes;
    for (int index = 0; index < getShareCount(); index++) {
      int start = index % sharesPerRead * shareBytes;
      if (start == 0) {
        buffer.clear().limit(Math.min(sharesPerRead, getShareCount() - index) * shareBytes);
        try {
          segment.file.read(buffer, getSharePosition(index));
        } catch (IOException e) {
          return false;
        }
      }
      if (buffer.hasRemaining()
          || computeChecksum(buffer.slice(start, shareBytes)) != checksums[index]) {
        return false;
      }
    }
    return true;
  }

  /**
   * Reads {@code count} shares from {@code firstIndex} on. An element is null if that share is
   * corrupt, or its segment has been reused.
   */
  List<byte @Nullable []> readShares(int firstIndex, int count) throws IOException {
    List<byte @Nullable []> shares = new ArrayList<>(count);
    var buffer = ByteBuffer.allocate(count * shareBytes);
    segment.file.read(buffer, getSharePosition(firstIndex));
    for (int position = 0; position < count; position++) {
      int start = position * shareBytes;
      int end = start + shareBytes;
      byte[] share = count == 1 ? buffer.array() : Arrays.copyOfRange(buffer.array(), start, end);
      boolean isIntact =
          end <= buffer.position()
              && computeChecksum(ByteBuffer.wrap(share)) == checksums[firstIndex + position];
      shares.add(isIntact ? share : null);
    }
    return shares;
  }
}
