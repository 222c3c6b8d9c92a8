package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.FileIdentity;
import com.vadelma.vault.common.LostFileException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Syncs what Ratis does not: the creation, renaming, deletion and truncation of log segments.
 * Without it a power loss can drop a whole segment of acknowledged entries. Thread-safe.
 */
final class LogDirectorySync {
  private static final long NO_TRUNCATION = -1;
  private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";

  private final Path directory;
  private volatile long truncationIndex = NO_TRUNCATION;

  // Used by the log's writer thread only.
  private @Nullable FileIdentity openSegment;

  LogDirectorySync(Path directory) {
    this.directory = directory;
  }

  /**
   * Syncs if the segments have changed. The log's writer thread calls this before each fsync.
   *
   * @throws LostFileException if another program has deleted or replaced the open segment
   */
  void syncChanges() throws IOException {
    // Skips the sync if the open segment still exists, except during a truncation, which may
    // replace it with another of the same name.
    long firstRemovedIndex = truncationIndex;
    if (firstRemovedIndex == NO_TRUNCATION && openSegment != null && openSegment.isIntact()) {
      return;
    }
    Path openPath = null;
    try (var segments = Files.newDirectoryStream(directory, "log_*")) {
      for (Path segment : segments) {
        String name = segment.getFileName().toString();
        if (name.startsWith(OPEN_SEGMENT_PREFIX)) {
          openPath = segment;
        } else if (name.endsWith("-" + (firstRemovedIndex - 1))) {
          try (var channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            channel.force(true);
          }
        }
      }
    }
    if (openPath == null || (firstRemovedIndex == NO_TRUNCATION && !followsOpenSegment(openPath))) {
      throw new LostFileException(openSegment == null ? directory : openSegment.path());
    }
    // The size is not checked, because Ratis removes the preallocated end when it closes the file.
    openSegment = FileIdentity.readFrom(openPath).withMinBytes(0);
    DurableFiles.syncDirectory(directory);
  }

  private boolean followsOpenSegment(Path segment) {
    return openSegment == null || parseFirstIndex(segment) > parseFirstIndex(openSegment.path());
  }

  private static long parseFirstIndex(Path segment) {
    return Long.parseLong(segment.getFileName().toString().substring(OPEN_SEGMENT_PREFIX.length()));
  }

  /** The entries from {@code index} on are about to be removed. */
  void startTruncation(long index) {
    truncationIndex = index;
  }

  /** The entries that replace any removed ones are on disk. */
  void finishTruncation() {
    truncationIndex = NO_TRUNCATION;
  }
}
