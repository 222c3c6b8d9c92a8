package com.vadelma.vault.deployment;

import com.vadelma.vault.common.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Holds an unfinished {@link RecoveryCopy}. A killed process leaves keys in it, so its name is
 * visible, and the next one in the same parent deletes it.
 *
 * @param lockChannel holds the lock that marks the directory as in use
 */
record StagingDirectory(Path root, FileChannel lockChannel) implements Closeable {
  private static final String PREFIX = "incomplete-recovery-copy-";

  /** Matches a random 64-bit suffix, and the hidden directories of release 0.3.0 too. */
  private static final String GLOB = "{" + PREFIX + ",.recovery-copy}" + "[0-9]".repeat(12) + "*";

  static StagingDirectory create(Path parent) throws IOException {
    deleteAbandonedDirectories(parent);
    Path root = Files.createTempDirectory(parent, PREFIX);
    var staging = new StagingDirectory(root, openLockFile(root));
    var _ = staging.lockChannel.lock();
    return staging;
  }

  private static void deleteAbandonedDirectories(Path parent) throws IOException {
    try (var roots = Files.newDirectoryStream(parent, GLOB)) {
      for (Path root : roots) {
        if (Files.isDirectory(root, LinkOption.NOFOLLOW_LINKS) && Files.isWritable(root)) {
          try (FileChannel channel = openLockFile(root)) {
            if (channel.tryLock() != null) {
              DurableFiles.deleteRecursively(root);
            }
          }
        }
      }
    }
  }

  private static FileChannel openLockFile(Path root) throws IOException {
    return FileChannel.open(
        root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Returns a new directory inside this one that only its owner can read. */
  Path createContentDirectory() throws IOException {
    return Files.createTempDirectory(root, "copy");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
    DurableFiles.deleteRecursively(root);
  }
}
