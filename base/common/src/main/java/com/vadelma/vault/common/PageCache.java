package com.vadelma.vault.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads return what the disk holds. After a failed fsync, Linux keeps the unwritten pages in
 * its cache and marks them clean, so a later process would read and sync them without an error.
 */
final class PageCache {
  private static final int POSIX_FADV_DONTNEED = 4;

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
    Optional<IOException> failure =
        children.parallelStream()
            .filter(Files::isRegularFile)
            .flatMap(file -> Stream.ofNullable(syncAndEvictFile(file)))
            .findFirst();
    if (failure.isPresent()) {
      throw failure.get();
    }
    for (Path child : children) {
      if (Files.isDirectory(child)) {
        evictFiles(child, lockFile);
      }
    }
  }

  /** Syncs first, because only clean pages are evicted. Returns the failure, or null. */
  private static @Nullable IOException syncAndEvictFile(Path file) {
    try (var channel = FileChannel.open(file)) {
      channel.force(false);
      if (!tryEvictFile(file)) {
        throw new IOException("open or posix_fadvise failed");
      }
      return null;
    } catch (IOException e) {
      return Files.notExists(file)
          ? null
          : new IOException(
              "cannot sync " + file + " and evict it from the page cache; check the disk", e);
    }
  }

  private static boolean tryEvictFile(Path file) {
    try (var arena = Arena.ofConfined()) {
      int descriptor =
          (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), Libc.O_RDONLY);
      if (descriptor < 0) {
        return false;
      }
      try {
        return (int) POSIX_FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED) == 0;
      } finally {
        Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open, fdatasync or posix_fadvise", e);
    }
  }
}
