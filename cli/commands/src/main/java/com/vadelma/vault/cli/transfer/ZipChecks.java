package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.apache.commons.io.IOUtils;

/**
 * Refuses the zip archives of which a reader would show only some members. A zip64 archive ends as
 * follows (APPNOTE.TXT, 4.3.14 to 4.3.16):
 *
 * <pre>
 * zip64 end record: signature (4) | size of the rest (8) | ...
 * zip64 locator:    signature (4) | disk (4) | offset of the zip64 end record (8) | disks (4)
 * end record:       signature (4) | ... (18) | comment (up to 65,535)
 * </pre>
 */
final class ZipChecks {
  private static final int END_SIGNATURE = 0x06054b50;
  private static final int END_BYTES = 22;
  private static final int MAX_COMMENT_BYTES = 65_535;
  private static final int LOCATOR_SIGNATURE = 0x07064b50;
  private static final int LOCATOR_BYTES = 20;
  private static final int LOCATOR_OFFSET_INDEX = 8;
  private static final int ZIP64_END_HEADER_BYTES = 12;

  private ZipChecks() {}

  static void checkArchive(Path archive) throws IOException {
    checkUniqueNames(archive);
    checkNoPrefix(archive);
    checkZip64Locator(archive);
  }

  /** The zip file system shows only one member for each normalized name. */
  private static void checkUniqueNames(Path archive) throws IOException {
    var names = new HashSet<Path>();
    try (var zip = new ZipFile(archive.toFile())) {
      for (ZipEntry member : Collections.list(zip.entries())) {
        if (!member.isDirectory() && !names.add(Path.of("/", member.getName()))) {
          throw new ConfigException(
              "the zip archive %s has several members named %s; unpack them under different names"
                  .formatted(archive, member.getName()));
        }
      }
    }
  }

  /** Zip readers show only the last archive of a file, which may be a member of a truncated one. */
  private static void checkNoPrefix(Path archive) throws IOException {
    try (var zip =
        org.apache.commons.compress.archivers.zip.ZipFile.builder()
            .setPath(archive)
            .setIgnoreLocalFileHeader(true)
            .get()) {
      if (zip.getFirstLocalFileHeaderOffset() > 0) {
        throw new ZipException(
            "%d bytes precede its last archive, so it is truncated or concatenated"
                .formatted(zip.getFirstLocalFileHeaderOffset()));
      }
    }
  }

  /** In concatenated archives of one size, the last locator points at the first end record. */
  private static void checkZip64Locator(Path archive) throws IOException {
    try (FileChannel channel = FileChannel.open(archive)) {
      int tailBytes = (int) Math.min(channel.size(), LOCATOR_BYTES + END_BYTES + MAX_COMMENT_BYTES);
      long tailOffset = channel.size() - tailBytes;
      ByteBuffer tail = readBytes(channel, tailOffset, tailBytes);
      int endIndex = tailBytes - END_BYTES;
      while (endIndex >= 0 && tail.getInt(endIndex) != END_SIGNATURE) {
        endIndex--;
      }
      int locatorIndex = endIndex - LOCATOR_BYTES;
      if (locatorIndex < 0 || tail.getInt(locatorIndex) != LOCATOR_SIGNATURE) {
        return;
      }
      long recordOffset = tail.getLong(locatorIndex + LOCATOR_OFFSET_INDEX);
      long restBytes =
          readBytes(channel, recordOffset, ZIP64_END_HEADER_BYTES).getLong(Integer.BYTES);
      if (recordOffset + ZIP64_END_HEADER_BYTES + restBytes != tailOffset + locatorIndex) {
        throw new ZipException("other bytes follow its first archive, so it is concatenated");
      }
    }
  }

  private static ByteBuffer readBytes(FileChannel channel, long offset, int byteCount)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    IOUtils.readFully(channel.position(offset), buffer);
    return buffer;
  }
}
