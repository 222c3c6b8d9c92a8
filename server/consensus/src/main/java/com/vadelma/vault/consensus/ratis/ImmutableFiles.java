package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.FileIdentity;
import com.vadelma.vault.common.LostFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Detects the loss of the files that a running member relies on but does not read: its checkpoint,
 * and the closed log segments with only committed entries. Belongs to the {@link Checkpointer},
 * which alone deletes such files.
 */
final class ImmutableFiles {
  private final GroupStorage storage;
  private final NavigableMap<Long, FileIdentity> segmentsByLastIndex = new TreeMap<>();
  private @Nullable FileIdentity checkpoint;

  ImmutableFiles(GroupStorage storage) throws IOException {
    this.storage = storage;
    if (Files.exists(storage.getCheckpointFile())) {
      recordCheckpoint();
    }
  }

  void recordCheckpoint() throws IOException {
    checkpoint = FileIdentity.readFrom(storage.getCheckpointFile());
  }

  boolean isCheckpointLost() {
    return checkpoint != null && !checkpoint.isIntact();
  }

  /**
   * Records the new segments that end at or before {@code stableIndex}, which no truncation
   * reaches.
   *
   * @throws LostFileException if a segment that an earlier call recorded is not intact
   */
  void checkSegments(long stableIndex) throws IOException {
    segmentsByLastIndex.values().forEach(FileIdentity::checkIntact);
    for (Map.Entry<Long, Path> segment : storage.listClosedSegments(stableIndex).entrySet()) {
      if (!segmentsByLastIndex.containsKey(segment.getKey())) {
        segmentsByLastIndex.put(segment.getKey(), FileIdentity.readFrom(segment.getValue()));
      }
    }
  }

  /** Call before the segments up to {@code lastIndex} are purged. */
  void removeSegments(long lastIndex) {
    segmentsByLastIndex.headMap(lastIndex, true).clear();
  }
}
