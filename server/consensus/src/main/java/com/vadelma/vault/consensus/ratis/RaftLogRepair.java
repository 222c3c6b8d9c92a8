package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the Ratis log on disk to the intact entries that continue the checkpoint. Ratis itself
 * refuses to start on a torn tail, a bad checksum or a gap.
 */
final class RaftLogRepair {
  private final Path directory;
  private final TermIndex checkpointEntry;
  private final List<Segment> retained = new ArrayList<>();
  private final List<Segment> discarded = new ArrayList<>();

  /** Reads every segment in {@code directory} and changes none. */
  RaftLogRepair(Path directory, TermIndex checkpointEntry) throws IOException {
    this.directory = directory;
    this.checkpointEntry = checkpointEntry;
    List<LogSegmentPath> paths;
    try (var files = Files.list(directory)) {
      paths =
          files
              .map(LogSegmentPath::matchLogSegment)
              .filter(Objects::nonNull)
              .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
              .toList();
    }
    for (LogSegmentPath path : paths) {
      var segment = new Segment(path.getPath());
      readSegment(path, segment);
      addSegment(segment);
    }
    if (!continuesCheckpoint()) {
      discardRetained();
    }
  }

  private static void readSegment(LogSegmentPath path, Consumer<LogEntryProto> visitor)
      throws IOException {
    LogSegment.readSegmentFile(
        path.getPath().toFile(),
        path.getStartEnd(),
        RatisSettings.MAX_BATCH_SIZE,
        CorruptionPolicy.WARN_AND_RETURN,
        null,
        visitor);
  }

  /** Reads the entries that would remain, in order. Call it instead of {@link #repairDurably}. */
  void readRetainedEntries(Consumer<LogEntryProto> visitor) throws IOException {
    for (Segment segment : retained) {
      readSegment(LogSegmentPath.matchLogSegment(segment.file), visitor);
    }
  }

  /** Returns the last entry that remains, which may be that of the checkpoint. */
  TermIndex getLastEntry() {
    return retained.isEmpty() ? checkpointEntry : retained.getLast().lastEntry;
  }

  /**
   * Returns the greatest intact entry that cannot be kept; this member may have acknowledged it.
   */
  TermIndex getLastDiscardedEntry() {
    return discarded.stream()
        .map(segment -> segment.lastEntry)
        .max(Comparator.naturalOrder())
        .orElse(MemberState.NO_ENTRY);
  }

  /** Returns the last configuration entry that remains. */
  @Nullable LogEntryProto findConfiguration() {
    for (Segment segment : retained.reversed()) {
      if (segment.configuration != null) {
        return segment.configuration;
      }
    }
    return null;
  }

  /** Deletes the discarded segments, and truncates, syncs and closes the others. */
  void repairDurably() throws IOException {
    for (Segment segment : discarded) {
      FileEraser.eraseRecursively(segment.file);
    }
    for (Segment segment : retained) {
      try (var channel = FileChannel.open(segment.file, StandardOpenOption.WRITE)) {
        channel.truncate(segment.intactBytes).force(true);
      }
      String closedName = "log_" + segment.firstIndex + "-" + segment.lastEntry.getIndex();
      Files.move(segment.file, directory.resolve(closedName), StandardCopyOption.ATOMIC_MOVE);
    }
    DurableFiles.syncDirectory(directory);
  }

  private void addSegment(Segment segment) {
    boolean isContiguous =
        !retained.isEmpty()
            && segment.firstIndex == getLastEntry().getIndex() + 1
            && segment.lastEntry.getTerm() >= getLastEntry().getTerm();
    if (isContiguous) {
      retained.add(segment);
    } else if (segment.firstIndex < 0 || continuesCheckpoint()) {
      discarded.add(segment);
    } else {
      discardRetained();
      retained.add(segment);
    }
  }

  private boolean continuesCheckpoint() {
    return !retained.isEmpty()
        && (retained.getFirst().firstIndex == checkpointEntry.getIndex() + 1
            || retained.stream().anyMatch(segment -> segment.containsCheckpointEntry));
  }

  private void discardRetained() {
    discarded.addAll(retained);
    retained.clear();
  }

  /** The intact prefix of one segment file. */
  private final class Segment implements Consumer<LogEntryProto> {
    final Path file;
    long firstIndex = -1;
    TermIndex lastEntry = MemberState.NO_ENTRY;
    long intactBytes = SegmentedRaftLogFormat.getHeaderLength();
    boolean containsCheckpointEntry;
    @Nullable LogEntryProto configuration;

    Segment(Path file) {
      this.file = file;
    }

    @Override
    public void accept(LogEntryProto entry) {
      if (firstIndex < 0) {
        firstIndex = entry.getIndex();
      }
      lastEntry = TermIndex.valueOf(entry.getTerm(), entry.getIndex());
      int size = entry.getSerializedSize();
      intactBytes += CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
      containsCheckpointEntry |= lastEntry.equals(checkpointEntry);
      if (entry.hasConfigurationEntry()) {
        configuration = entry;
      }
    }
  }
}
