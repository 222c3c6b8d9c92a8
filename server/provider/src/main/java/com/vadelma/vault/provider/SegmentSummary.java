package com.vadelma.vault.provider;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a full segment's chunk headers at the end of its file, which spares recovery a read for
 * each chunk. A segment without an intact summary is scanned.
 *
 * <pre>
 * for each chunk: offset (4) | the header of {@link ChunkFormat} from its stream on
 * footer:         length of the above (4) | its CRC-32C (4) | magic "VDLS" (4)
 * </pre>
 *
 * <p>While a summary is intact, its file holds the listed chunks and otherwise zeros. So it is
 * invalidated durably before anything else in the file is overwritten.
 */
final class SegmentSummary {
  static final int FOOTER_BYTES = 3 * Integer.BYTES;

  private static final int MAGIC = 0x56444C53;

  /**
   * Recovery compares one header at this interval with the summary; the scrub compares the rest.
   */
  private static final int SAMPLE_INTERVAL_BYTES = 1 << 20;

  private SegmentSummary() {}

  static int computeHeaderCopyBytes(int shareCount) {
    return ChunkFormat.computeHeaderBytes(shareCount) - Integer.BYTES;
  }

  /** Returns the most shares for which a chunk and its header copy fit in {@code freeBytes}. */
  static int countFittingShares(int freeBytes, int shareBytes) {
    return ChunkFormat.countFittingShares(
        freeBytes - ChunkFormat.ALIGNMENT - computeHeaderCopyBytes(0),
        shareBytes + computeHeaderCopyBytes(1) - computeHeaderCopyBytes(0));
  }

  static ByteBuffer encodeSummary(List<Chunk> chunks) {
    int length =
        chunks.stream().mapToInt(chunk -> computeHeaderCopyBytes(chunk.getShareCount())).sum();
    var summary = ByteBuffer.allocate(length + FOOTER_BYTES);
    chunks.forEach(chunk -> ChunkFormat.writeFields(summary.putInt(chunk.offset), chunk));
    return summary
        .putInt(length)
        .putInt(Chunk.computeChecksum(summary.slice(0, length)))
        .putInt(MAGIC)
        .flip();
  }

  /** Zeroes the footer. The headers remain, like the other stale bytes of a recycled file. */
  static void invalidateDurably(Segment segment) throws IOException {
    if (segment.summaryBytes > 0) {
      Zeros.overwriteDurably(
          segment.file,
          List.of(new Segment.Range(segment.fileBytes - FOOTER_BYTES, segment.fileBytes)));
    }
  }

  /** Zeroes {@code ranges} of a busy segment, and leaves only {@code liveChunks} in its summary. */
  static void eraseRangesDurably(
      Segment segment, List<Segment.Range> ranges, List<Chunk> liveChunks) throws IOException {
    invalidateDurably(segment);
    var erasedRanges = new ArrayList<>(ranges);
    erasedRanges.add(
        new Segment.Range(segment.fileBytes - segment.summaryBytes, segment.fileBytes));
    Zeros.overwriteDurably(segment.file, erasedRanges);
    ByteBuffer summary = encodeSummary(liveChunks);
    if (!liveChunks.isEmpty() && summary.remaining() <= segment.summaryBytes) {
      segment.file.write(summary, (long) segment.fileBytes - summary.remaining());
      segment.file.sync();
    }
  }

  /**
   * Returns the chunks and sets the segment's stream and sequence, or returns null if it must be
   * scanned.
   */
  static @Nullable List<Chunk> readSummary(Segment segment) throws IOException {
    ByteBuffer headers = readHeaders(segment);
    if (headers == null) {
      return null;
    }
    // Set even if a sample differs, since the summary must still be invalidated before a write.
    segment.summaryBytes = headers.remaining() + FOOTER_BYTES;
    var chunks = new ArrayList<Chunk>();
    int nextSampleOffset = 0;
    while (headers.hasRemaining()) {
      int offset = headers.getInt();
      ChunkFormat.Header header = ChunkFormat.readFields(headers, segment, offset);
      segment.stream = header.stream();
      segment.sequence = header.sequence();
      chunks.add(header.chunk());
      if (offset >= nextSampleOffset) {
        nextSampleOffset = offset + SAMPLE_INTERVAL_BYTES;
        if (!ChunkFormat.isHeaderOnDisk(header.chunk())) {
          return null;
        }
      }
    }
    return chunks;
  }

  private static @Nullable ByteBuffer readHeaders(Segment segment) throws IOException {
    int footerOffset = segment.fileBytes - FOOTER_BYTES;
    var footer = ByteBuffer.allocate(FOOTER_BYTES);
    segment.file.read(footer, Math.max(0, footerOffset));
    int length = footer.clear().getInt();
    int checksum = footer.getInt();
    if (footer.getInt() != MAGIC || length <= 0 || length > footerOffset) {
      return null;
    }
    var headers = ByteBuffer.allocate(length);
    segment.file.read(headers, (long) footerOffset - length);
    return Chunk.computeChecksum(headers.clear()) == checksum ? headers.clear() : null;
  }
}
