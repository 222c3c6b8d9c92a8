package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.gateway.audit.AuditChain.Block;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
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

  /** Visits the blocks before the first incomplete or unauthentic one, and returns their length. */
  static long readBlocks(Path file, AuditChain chain, BlockVisitor visitor) throws IOException {
    long validBytes = 0;
    try (var input = new BufferedInputStream(Files.newInputStream(file))) {
      Block block;
      while ((block = readBlock(input)) != null && chain.isAuthentic(block)) {
        visitor.visitBlock(block);
        validBytes += block.getLength();
      }
    }
    return validBytes;
  }

  /** Returns whether the bytes of {@code file} from {@code offset} are the start of one block. */
  static boolean endsWithPartialBlock(Path file, long offset) throws IOException {
    try (var input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      byte[] header = input.readNBytes(AuditChain.HEADER_BYTES);
      return header.length < AuditChain.HEADER_BYTES
          || getContentLength(header) + AuditChain.MAC_BYTES > Files.size(file) - offset;
    }
  }

  private static @Nullable Block readBlock(InputStream input) throws IOException {
    byte[] header = input.readNBytes(AuditChain.HEADER_BYTES);
    int contentLength = header.length < AuditChain.HEADER_BYTES ? -1 : getContentLength(header);
    if (contentLength < 0) {
      return null;
    }
    byte[] content = Arrays.copyOf(header, contentLength);
    input.readNBytes(content, header.length, contentLength - header.length);
    byte[] mac = input.readNBytes(AuditChain.MAC_BYTES);
    return mac.length < AuditChain.MAC_BYTES ? null : new Block(content, mac);
  }

  /** Returns the length of the header and the entries, or -1 if the header is invalid. */
  private static int getContentLength(byte[] header) {
    var fields = ByteBuffer.wrap(header);
    boolean knownFormat = fields.getInt() == AuditChain.FORMAT_VERSION;
    int entryBytes = fields.getInt();
    return knownFormat && entryBytes >= 0 && entryBytes <= AuditChain.MAX_ENTRY_BYTES
        ? header.length + entryBytes
        : -1;
  }
}
