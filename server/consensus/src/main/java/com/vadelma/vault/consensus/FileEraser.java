package com.vadelma.vault.consensus;

import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Zeroes files before it deletes them. Logs and checkpoints hold pad seeds, which would otherwise
 * stay in the free blocks of the disk.
 */
final class FileEraser {
  /** Zeros are synced in steps of this size, so that an fsync of the log waits for little. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private FileEraser() {}

  /** Erases {@code root} and everything under it. A file with another hard link keeps its bytes. */
  static void eraseRecursively(Path root) throws IOException {
    if (!Files.exists(root)) {
      return;
    }
    List<Path> files;
    try (var paths = Files.walk(root)) {
      files = paths.filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)).toList();
    }
    for (Path file : files) {
      if ((int) Files.getAttribute(file, "unix:nlink") == 1) {
        zeroDurably(file);
      }
      Files.delete(file);
    }
    DurableFiles.deleteRecursively(root);
  }

  private static void zeroDurably(Path file) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long size = channel.size();
      var zeros = ByteBuffer.allocate(MAX_UNSYNCED_BYTES);
      for (long position = 0; position < size; ) {
        zeros.clear().limit((int) Math.min(MAX_UNSYNCED_BYTES, size - position));
        position += channel.write(zeros, position);
        channel.force(false);
      }
    } catch (IOException e) {
      // On a full disk the file is deleted without being zeroed. A copy-on-write file system needs
      // space to overwrite, and only the deletion frees any.
      if (!GroupStorage.isDiskFull(e)) {
        throw e;
      }
    }
  }
}
