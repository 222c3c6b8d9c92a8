package com.vadelma.vault.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;

/** File operations whose result survives a power loss once they return. */
public final class DurableFiles {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  /** Replaces {@code file}, with mode 0600. A crash leaves either the old or the new content. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    replaceFile(file, Files.createTempFile(getParent(file), ".", TEMPORARY_SUFFIX), content);
  }

  /**
   * Like {@link #writeAtomically}, but also removes the temporary file of an interrupted call. The
   * caller must hold a lock on {@code file}.
   */
  static void writeExclusively(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling("." + file.getFileName() + TEMPORARY_SUFFIX);
    Files.deleteIfExists(temporaryFile);
    Files.createFile(
        temporaryFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    replaceFile(file, temporaryFile, content);
  }

  private static void replaceFile(Path file, Path temporaryFile, byte[] content)
      throws IOException {
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(getParent(file));
  }

  /** Replaces {@code file} with {@code text} in UTF-8. */
  public static void writeAtomically(Path file, String text) throws IOException {
    writeAtomically(file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing ancestors durably, with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncDirectory(getParent(directory));
    }
  }

  /** Deletes {@code root} and everything under it, if it exists. Does not follow links. */
  public static void deleteRecursively(Path root) throws IOException {
    if (Files.exists(root)) {
      try (var paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      }
      syncDirectory(getParent(root));
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
