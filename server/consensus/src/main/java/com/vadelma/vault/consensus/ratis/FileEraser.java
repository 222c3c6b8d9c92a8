package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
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
public final class FileEraser {
  private FileEraser() {}

  /** Erases {@code root} and everything under it. A file with another hard link keeps its bytes. */
  public static void eraseRecursively(Path root) throws IOException {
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
      var output = new PacedOutputStream(channel);
      byte[] zeros = new byte[PacedOutputStream.STEP_BYTES];
      for (long remainingBytes = channel.size();
          remainingBytes > 0;
          remainingBytes -= zeros.length) {
        output.write(zeros, 0, (int) Math.min(zeros.length, remainingBytes));
      }
      channel.force(false);
    } catch (IOException e) {
      // On a full disk the file is deleted without being zeroed. A copy-on-write file system needs
      // space to overwrite, and only the deletion frees any.
      if (!GroupStorage.isDiskFull(e)) {
        throw e;
      }
    }
  }
}
