package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.gateway.audit.AuditChain.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The files of an audit log. Each is a run of blocks, named after the number of its first. */
final class AuditFiles {
  private static final Pattern NAME_PATTERN = Pattern.compile("audit-[0-9]{12}\\.log");
  private static final int SEARCH_WINDOW_BYTES = 1 << 16;
  static final int SECTOR_BYTES = 512;

  /**
   * What a file holds besides its authentic blocks.
   *
   * @param damageOffset the first byte that is neither in such a block nor in an incomplete last
   *     block; -1 if there is none
   * @param partialBlockOffset the start of an incomplete last block; -1 if there is none
   */
  record Scan(long blockCount, long damageOffset, long partialBlockOffset) {}

  @FunctionalInterface
  interface BlockVisitor {
    void visitBlock(Block block) throws IOException;
  }

  private AuditFiles() {}

  static Path getPath(Path directory, long firstBlockNumber) {
    return directory.resolve(String.format(Locale.ROOT, "audit-%012d.log", firstBlockNumber));
  }

  static long getFirstBlockNumber(Path file) {
    return Long.parseLong(file.getFileName().toString().replaceAll("[^0-9]", ""));
  }

  /** Returns the files in {@code directory}, oldest first. */
  static List<Path> listFiles(Path directory) throws IOException {
    try (var paths = Files.list(directory)) {
      return paths
          .filter(path -> NAME_PATTERN.matcher(path.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  /** Returns the block at the start of {@code file}, or null if that is not authentic. */
  static @Nullable Block readFirstBlock(Path file, AuditChain chain) throws IOException {
    try (var channel = FileChannel.open(file)) {
      Block block = readBlock(channel, 0, channel.size());
      return block != null && chain.isAuthentic(block) ? block : null;
    }
  }

  /** Visits every authentic block of {@code file}, also those that follow damaged bytes. */
  static Scan readBlocks(Path file, AuditChain chain, BlockVisitor visitor) throws IOException {
    try (var channel = FileChannel.open(file)) {
      long fileBytes = channel.size();
      long blockCount = 0;
      long damageOffset = -1;
      long lastBlockEnd = 0;
      long lastRewindOffset = 0;
      for (long offset = 0; offset < fileBytes; ) {
        Block block = readBlock(channel, offset, fileBytes);
        if (block == null || !chain.isAuthentic(block)) {
          // The zeros that start a header can complete a preceding block whose MAC was truncated.
          boolean followsBlock = offset == lastBlockEnd && offset > lastRewindOffset;
          lastRewindOffset = lastBlockEnd;
          offset = findHeader(channel, offset + 1 - (followsBlock ? Integer.BYTES : 0), fileBytes);
          continue;
        }
        if (offset != lastBlockEnd && damageOffset < 0) {
          damageOffset = lastBlockEnd;
        }
        visitor.visitBlock(block);
        blockCount++;
        offset += block.getLength();
        lastBlockEnd = offset;
      }
      if (lastBlockEnd == fileBytes) {
        return new Scan(blockCount, damageOffset, -1);
      }
      return isPartialBlock(channel, lastBlockEnd, fileBytes)
              || isTornBlock(channel, lastBlockEnd, fileBytes)
          ? new Scan(blockCount, damageOffset, lastBlockEnd)
          : new Scan(blockCount, damageOffset < 0 ? lastBlockEnd : damageOffset, -1);
    }
  }

  /** Returns the next offset, from {@code start}, that holds a format version; or {@code end}. */
  private static long findHeader(FileChannel channel, long start, long end) throws IOException {
    for (long offset = start; offset < end; offset += SEARCH_WINDOW_BYTES) {
      var window =
          ByteBuffer.wrap(readBytes(channel, offset, SEARCH_WINDOW_BYTES + Integer.BYTES - 1));
      for (int index = 0; index + Integer.BYTES <= window.limit(); index++) {
        if (AuditChain.isKnownFormat(window.getInt(index))) {
          return offset + index;
        }
      }
    }
    return end;
  }

  private static boolean isPartialBlock(FileChannel channel, long offset, long end)
      throws IOException {
    int contentLength = getContentLength(readBytes(channel, offset, AuditChain.HEADER_BYTES));
    return offset + AuditChain.HEADER_BYTES > end
        || (contentLength >= 0 && offset + contentLength + AuditChain.MAC_BYTES > end);
  }

  /**
   * Returns whether the bytes from {@code offset} to {@code end} can be one append of which a power
   * loss kept the size and lost a sector, which reads as zeros. Such a tail hides no more than a
   * truncation at {@code offset}.
   */
  private static boolean isTornBlock(FileChannel channel, long offset, long end)
      throws IOException {
    long contentLength = end - offset - AuditChain.MAC_BYTES;
    if (contentLength > AuditChain.HEADER_BYTES + AuditChain.MAX_SEALED_EVENT_BYTES) {
      return false;
    }
    for (long start = offset; start < end; ) {
      long sectorEnd = Math.min(end, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
      byte[] bytes = readBytes(channel, start, (int) (sectorEnd - start));
      // The first three bytes of an intact header are zero too.
      if (sectorEnd - offset >= Integer.BYTES && Arrays.equals(bytes, new byte[bytes.length])) {
        boolean isLengthFieldLost = start - offset < 2 * Integer.BYTES;
        return isLengthFieldLost
            || getContentLength(readBytes(channel, offset, AuditChain.HEADER_BYTES))
                == contentLength;
      }
      start = sectorEnd;
    }
    return false;
  }

  private static @Nullable Block readBlock(FileChannel channel, long offset, long end)
      throws IOException {
    int contentLength = getContentLength(readBytes(channel, offset, AuditChain.HEADER_BYTES));
    if (contentLength < 0 || offset + contentLength + AuditChain.MAC_BYTES > end) {
      return null;
    }
    return new Block(
        readBytes(channel, offset, contentLength),
        readBytes(channel, offset + contentLength, AuditChain.MAC_BYTES));
  }

  /** Returns {@code length} bytes, with zeros for those beyond the end of the file. */
  private static byte[] readBytes(FileChannel channel, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    Channels.newInputStream(channel.position(offset)).readNBytes(bytes, 0, length);
    return bytes;
  }

  /** Returns the length of the header and the events, or -1 if the header is invalid. */
  private static int getContentLength(byte[] header) {
    var fields = ByteBuffer.wrap(header);
    boolean knownFormat = AuditChain.isKnownFormat(fields.getInt());
    int eventBytes = fields.getInt();
    return knownFormat && eventBytes >= 0 && eventBytes <= AuditChain.MAX_SEALED_EVENT_BYTES
        ? header.length + eventBytes
        : -1;
  }
}
