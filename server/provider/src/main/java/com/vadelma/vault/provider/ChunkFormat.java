package com.vadelma.vault.provider;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request.Put.Stream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chunk on disk. A segment file is a series of chunks, each aligned to 8 bytes, with zeros
 * between them. Integers are big-endian and checksums are CRC-32C.
 *
 * <pre>
 * magic "VDLC" (4) | checksum of the rest of the header (4) | stream (1) | version (1)
 * | share count (2) | share bytes (4) | segment sequence (8) | owner (8) | extent (16)
 * | share count x [label (16) | checksum of the share (4)]
 * | shares
 * </pre>
 *
 * <p>The sequence rises each time a file is taken into use. It tells a recycled file's current
 * chunks from the stale ones behind them.
 *
 * <p>Release 0.1.0 reads the stream and the version as one number. So its chunks belong to {@link
 * Stream#DATA}, and it refuses those of any other stream.
 */
final class ChunkFormat {
  static final int ALIGNMENT = Long.BYTES;

  private static final int MAGIC = 0x56444C43;
  private static final byte VERSION = 1;
  private static final List<Stream> STREAMS = List.of(Stream.values());
  private static final int CHECKSUM_OFFSET = 4;
  private static final int FIELDS_OFFSET = 8;
  private static final int COUNT_OFFSET = 10;
  private static final int FIXED_BYTES = 48;
  private static final int BYTES_PER_SHARE = Label.BYTES + Integer.BYTES;

  static final int MAX_HEADER_BYTES = computeHeaderBytes(Chunk.MAX_SHARES);

  record Header(Stream stream, long sequence, Chunk chunk) {}

  private ChunkFormat() {}

  static int computeHeaderBytes(int shareCount) {
    return FIXED_BYTES + shareCount * BYTES_PER_SHARE;
  }

  static int computeLength(int shareCount, int shareBytes) {
    return alignUp(computeHeaderBytes(shareCount) + shareCount * shareBytes, ALIGNMENT);
  }

  /** Returns the most shares that one chunk can hold in {@code freeBytes}, a multiple of 8. */
  static int countFittingShares(int freeBytes, int shareBytes) {
    return Math.clamp(
        (freeBytes - FIXED_BYTES) / (BYTES_PER_SHARE + shareBytes), 0, Chunk.MAX_SHARES);
  }

  static int alignUp(int value, int alignment) {
    return Math.ceilDiv(value, alignment) * alignment;
  }

  static void writeHeader(ByteBuffer buffer, Chunk chunk) {
    int start = buffer.position();
    writeFields(buffer.putInt(MAGIC).putInt(0), chunk);
    buffer.putInt(start + CHECKSUM_OFFSET, computeChecksum(buffer, start, chunk.getShareCount()));
  }

  /** Writes a header from its stream on. */
  static void writeFields(ByteBuffer buffer, Chunk chunk) {
    buffer.put((byte) STREAMS.indexOf(chunk.segment.stream)).put(VERSION);
    buffer.putShort((short) chunk.getShareCount());
    buffer.putInt(chunk.shareBytes).putLong(chunk.segment.sequence).putLong(chunk.owner);
    buffer.putLong(chunk.extent.high()).putLong(chunk.extent.low());
    for (int index = 0; index < chunk.getShareCount(); index++) {
      Label label = chunk.getLabel(index);
      buffer.putLong(label.high()).putLong(label.low()).putInt(chunk.getChecksum(index));
    }
  }

  /**
   * Returns the header at index {@code start} of {@code buffer}, or null if no intact one is there.
   *
   * @param offset the position of {@code start} in the segment
   */
  static @Nullable Header parseHeader(ByteBuffer buffer, int start, Segment segment, int offset) {
    if (buffer.limit() - start < FIXED_BYTES || buffer.getInt(start) != MAGIC) {
      return null;
    }
    int shareCount = buffer.getChar(start + COUNT_OFFSET);
    if (shareCount > Chunk.MAX_SHARES
        || buffer.limit() - start < computeHeaderBytes(shareCount)
        || buffer.getInt(start + CHECKSUM_OFFSET) != computeChecksum(buffer, start, shareCount)) {
      return null;
    }
    return readFields(buffer.duplicate().position(start + FIELDS_OFFSET), segment, offset);
  }

  /** Returns whether the segment file holds the header of {@code chunk}, intact. */
  static boolean isHeaderOnDisk(Chunk chunk) throws IOException {
    var expected = ByteBuffer.allocate(computeHeaderBytes(chunk.getShareCount()));
    var actual = ByteBuffer.allocate(expected.capacity());
    writeHeader(expected, chunk);
    chunk.segment.file.read(actual, chunk.offset);
    return actual.flip().equals(expected.flip());
  }

  /** Reads what {@link #writeFields} wrote. The caller has verified a checksum. */
  static Header readFields(ByteBuffer fields, Segment segment, int offset) {
    int streamIndex = Byte.toUnsignedInt(fields.get());
    byte version = fields.get();
    if (version != VERSION || streamIndex >= STREAMS.size()) {
      throw new ConfigException(
          "segment %d has format version %d and stream %d, which this release cannot read; use the release that wrote it"
              .formatted(segment.fileNumber, version, streamIndex));
    }
    int shareCount = fields.getChar();
    int shareBytes = fields.getInt();
    long sequence = fields.getLong();
    long owner = fields.getLong();
    var chunk = new Chunk(segment, offset, owner, readLabel(fields), shareBytes, shareCount);
    for (int index = 0; index < shareCount; index++) {
      chunk.setShare(index, readLabel(fields), fields.getInt());
    }
    return new Header(STREAMS.get(streamIndex), sequence, chunk);
  }

  private static Label readLabel(ByteBuffer fields) {
    return new Label(fields.getLong(), fields.getLong());
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int shareCount) {
    return Chunk.computeChecksum(
        buffer.slice(start + FIELDS_OFFSET, computeHeaderBytes(shareCount) - FIELDS_OFFSET));
  }
}
