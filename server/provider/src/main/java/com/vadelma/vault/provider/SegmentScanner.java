package com.vadelma.vault.provider;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the chunks of one segment in its {@link SegmentSummary}, or else by reading their headers.
 * After a torn, corrupt or erased chunk it searches for the next header, so damage costs only the
 * chunks that it touches.
 */
final class SegmentScanner {
  // Holds the padding of a group commit and the header after it.
  private static final int WINDOW_BYTES = 3 * StreamWriter.BLOCK_BYTES;

  private final Segment segment;
  private final long nowNanos;
  private final ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES).limit(0);
  private final List<Chunk> chunks = new ArrayList<>();
  private int windowOffset;

  private SegmentScanner(Segment segment, long nowNanos) {
    this.segment = segment;
    this.nowNanos = nowNanos;
  }

  /** Returns the chunks of {@code segment}, and sets its size, stream, sequence and garbage. */
  static List<Chunk> scanSegment(Segment segment, long nowNanos) throws IOException {
    segment.fileBytes = Math.toIntExact(segment.file.getSize());
    List<Chunk> summarized = SegmentSummary.readSummary(segment);
    return summarized != null ? summarized : new SegmentScanner(segment, nowNanos).findChunks();
  }

  private List<Chunk> findChunks() throws IOException {
    int gapStart = 0;
    boolean gapHasData = false;
    int offset = 0;
    while (offset + ChunkFormat.ALIGNMENT <= segment.fileBytes) {
      int start = moveWindow(offset);
      ChunkFormat.Header header = ChunkFormat.parseHeader(window, start, segment, offset);
      if (header != null
          && (chunks.isEmpty() || header.sequence() >= segment.sequence)
          && !isOverwritten(header)) {
        // After a lost write, stale chunks of a recycled file precede the current ones. Either may
        // be acknowledged, so both are kept, and compaction verifies them.
        segment.isDamaged |= !chunks.isEmpty() && header.sequence() > segment.sequence;
        segment.stream = header.stream();
        segment.sequence = header.sequence();
        chunks.add(header.chunk());
        segment.addGarbage(gapStart, gapHasData ? offset : gapStart, nowNanos);
        offset += header.chunk().getLength();
        gapStart = offset;
        gapHasData = false;
      } else {
        gapHasData |= window.getLong(start) != 0;
        offset += ChunkFormat.ALIGNMENT;
      }
    }
    segment.addGarbage(gapStart, gapHasData ? segment.fileBytes : gapStart, nowNanos);
    return chunks;
  }

  /**
   * Returns whether a chunk with a higher sequence starts within the chunk of {@code header}. That
   * header is then a stale one which a lost write has left, and skipping its chunk would hide
   * current ones. Behind the file's first commit, the sequence alone identifies stale headers.
   */
  private boolean isOverwritten(ChunkFormat.Header header) {
    Chunk chunk = header.chunk();
    if (chunk.offset >= StreamWriter.MAX_COMMIT_BYTES
        || chunk.areSharesIntact(ByteBuffer.allocate(chunk.getLength()))) {
      return false;
    }
    try {
      boolean isOverwritten = new SegmentScanner(segment, nowNanos).containsNewerHeader(header);
      segment.isDamaged |= isOverwritten;
      return isOverwritten;
    } catch (IOException e) {
      // Keeps the chunk, so that a bad sector costs only its shares and does not fail the start.
      return false;
    }
  }

  private boolean containsNewerHeader(ChunkFormat.Header outer) throws IOException {
    Chunk chunk = outer.chunk();
    int end = Math.min(segment.fileBytes, chunk.offset + chunk.getLength());
    for (int offset = chunk.offset; offset < end; offset += ChunkFormat.ALIGNMENT) {
      ChunkFormat.Header inner =
          ChunkFormat.parseHeader(window, moveWindow(offset), segment, offset);
      if (inner != null && inner.sequence() > outer.sequence()) {
        return true;
      }
    }
    return false;
  }

  /** Makes the window cover any header at {@code offset}, and returns the index of that offset. */
  private int moveWindow(int offset) throws IOException {
    int neededEnd = Math.min(segment.fileBytes, offset + ChunkFormat.MAX_HEADER_BYTES);
    if (neededEnd > windowOffset + window.limit()) {
      windowOffset = offset;
      segment.file.read(window.clear(), offset);
      Zeros.appendZeros(window, window.remaining());
    }
    return offset - windowOffset;
  }
}
