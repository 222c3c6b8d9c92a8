package com.vadelma.vault.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Makes reads return what the disk holds. After a failed fsync, Linux keeps the unwritten pages in
 * its cache and marks them clean, so a later process would read and sync them without an error.
 */
final class PageCache {
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle FDATASYNC =
      Libc.linkFunction("fdatasync", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle POSIX_FADVISE =
      Libc.linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private PageCache() {}

  /**
   * Syncs and evicts the files under {@code directory} that this process may read. It does not open
   * {@code lockFile}, since closing that would release its lock.
   */
  static void evictFiles(Path directory, Path lockFile) throws IOException {
    List<Path> children;
    try (var paths = Files.list(directory)) {
      children = paths.filter(path -> Files.isReadable(path) && !path.equals(lockFile)).toList();
    }
    Optional<Path> failedFile =
        children.parallelStream()
            .filter(path -> Files.isRegularFile(path) && !tryEvictFile(path) && Files.exists(path))
            .findFirst();
    if (failedFile.isPresent()) {
      throw new IOException(
          "cannot sync " + failedFile.get() + " and evict it from the page cache; check the disk");
    }
    for (Path child : children) {
      if (Files.isDirectory(child)) {
        evictFiles(child, lockFile);
      }
    }
  }

  /** Syncs first, because only clean pages are evicted. */
  private static boolean tryEvictFile(Path file) {
    try (var arena = Arena.ofConfined()) {
      int descriptor =
          (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), Libc.O_RDONLY);
      if (descriptor < 0) {
        return false;
      }
      try {
        return (int) FDATASYNC.invokeExact(descriptor) == 0
            && (int) POSIX_FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED) == 0;
      } finally {
        Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open, fdatasync or posix_fadvise", e);
    }
  }
}
