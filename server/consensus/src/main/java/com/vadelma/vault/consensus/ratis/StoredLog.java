package com.vadelma.vault.consensus.ratis;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Reads the checkpoint and the log of a stopped member, and changes no file. */
public final class StoredLog {
  private final GroupStorage storage;
  private final CheckpointFile.@Nullable Header checkpoint;
  private final RaftLogRepair log;
  private final Summary summary;

  /**
   * The end of a log, and its last configuration.
   *
   * @param oldMembers the other half of a joint configuration; usually empty
   * @param isIntact false if the member may have acknowledged entries that it no longer has
   */
  public record Summary(
      long lastTerm,
      long lastIndex,
      List<String> members,
      List<String> oldMembers,
      boolean isIntact) {
    /** Raft's order of logs, in which the newest of a majority has every committed entry. */
    public static final Comparator<Summary> ORDER =
        Comparator.comparingLong(Summary::lastTerm).thenComparingLong(Summary::lastIndex);
  }

  /** Receives the checkpoint, if there is one, and then each later entry. */
  public interface Visitor {
    void readCheckpoint(InputStream input) throws IOException;

    void applyLogEntry(long term, byte[] entry);
  }

  private StoredLog(GroupStorage storage) throws IOException {
    this.storage = storage;
    boolean hasCheckpointFile = Files.exists(storage.getCheckpointFile());
    checkpoint =
        hasCheckpointFile
            ? CheckpointFile.verifyFile(storage.getCheckpointFile()).orElse(null)
            : null;
    log = new RaftLogRepair(storage.getLogDirectory(), getCheckpointEntry());
    LogEntryProto configuration = log.findConfiguration();
    if (configuration == null) {
      configuration =
          checkpoint == null ? LogEntryProto.getDefaultInstance() : checkpoint.configuration();
    }
    TermIndex lastEntry = log.getLastEntry();
    TermIndex threshold = new VoteThreshold(storage.getVoteThresholdFile()).getEntry();
    summary =
        new Summary(
            lastEntry.getTerm(),
            lastEntry.getIndex(),
            GroupStorage.getNames(configuration.getConfigurationEntry().getPeersList()),
            GroupStorage.getNames(configuration.getConfigurationEntry().getOldPeersList()),
            hasCheckpointFile == (checkpoint != null)
                && log.getLastDiscardedEntry().compareTo(lastEntry) <= 0
                && threshold.compareTo(lastEntry) <= 0);
  }

  /** Returns the log of {@code shard} in {@code directory}, or null if it has no intact entry. */
  public static @Nullable StoredLog openLog(Path directory, int shard) throws IOException {
    GroupStorage storage = GroupStorage.locateGroup(directory, shard);
    StoredLog log = Files.isDirectory(storage.getLogDirectory()) ? new StoredLog(storage) : null;
    return log == null || log.summary.lastIndex() < 0 ? null : log;
  }

  private TermIndex getCheckpointEntry() {
    return checkpoint == null ? MemberState.NO_ENTRY : checkpoint.lastEntry();
  }

  public Summary getSummary() {
    return summary;
  }

  /** Passes the whole log to {@code visitor}, including the entries that may be uncommitted. */
  public void replayLog(Visitor visitor) throws IOException {
    if (checkpoint != null) {
      try (InputStream input = CheckpointFile.openData(storage.getCheckpointFile())) {
        visitor.readCheckpoint(input);
      }
    }
    long[] lastIndex = {getCheckpointEntry().getIndex()};
    log.readRetainedEntries(
        entry -> {
          if (entry.getIndex() == lastIndex[0] + 1) {
            lastIndex[0]++;
            if (entry.hasStateMachineLogEntry()) {
              visitor.applyLogEntry(
                  entry.getTerm(), entry.getStateMachineLogEntry().getLogData().toByteArray());
            }
          }
        });
    if (lastIndex[0] != summary.lastIndex()) {
      throw new IOException(
          "%s is readable only up to entry %d of %d; check the disk"
              .formatted(storage.root(), lastIndex[0], summary.lastIndex()));
    }
  }
}
