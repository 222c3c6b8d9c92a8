package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.consensus.ratis.CheckpointFile.Header;
import com.vadelma.vault.consensus.ratis.RatisStateMachine.LogSyncException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one member of one group.
 *
 * <pre>
 * shard-N/checkpoint                 see CheckpointFile
 * shard-N/erase-ID                   a hard link to a file that is being deleted, to zero it
 * shard-N/seed                       a checkpoint from a recovery, until SeedReviewer accepts it
 * shard-N/term                       see TermFile
 * shard-N/vote-floor                 see VoteThreshold
 * shard-N/vote-floor-minimum         see VoteThreshold
 * shard-N/ratis/GROUP-ID/current/    log segments, term and vote, in the formats of Ratis
 * </pre>
 */
public record GroupStorage(int shard, Path root) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupStorage.class);
  private static final Pattern TERM_PATTERN = Pattern.compile("(?m)^term=(\\d{1,15})$");
  private static final Pattern CLOSED_SEGMENT_PATTERN = Pattern.compile("log_\\d+-(\\d+)");
  private static final String RETAINED_PREFIX = "erase-";

  /**
   * The least entry of any log: the threshold of a member whose only data was a damaged checkpoint.
   */
  public static final TermIndex FIRST_ENTRY = TermIndex.valueOf(1, 0);

  /** What survived on disk. */
  public record Contents(MemberState state, @Nullable Header checkpoint) {}

  public static GroupStorage locateGroup(Path serverDirectory, int shard) {
    return new GroupStorage(shard, serverDirectory.resolve("shard-" + shard));
  }

  public RaftGroupId getGroupId() {
    return RaftGroupId.valueOf(new UUID(1, shard));
  }

  /** Reads the whole checkpoint, and returns false if it is damaged or unreadable. */
  public boolean isCheckpointIntact() {
    try {
      return CheckpointFile.verifyFile(getCheckpointFile()).isPresent();
    } catch (IOException e) {
      return false;
    }
  }

  public Path getCheckpointFile() {
    return root.resolve("checkpoint");
  }

  public Path getTemporaryCheckpointFile() {
    return root.resolve("checkpoint.tmp");
  }

  public Path getSeedFile() {
    return root.resolve("seed");
  }

  public Path getDownloadFile() {
    return root.resolve("checkpoint.download");
  }

  public Path getTermFile() {
    return root.resolve("term");
  }

  public Path getVoteThresholdFile() {
    return root.resolve("vote-floor");
  }

  public Path getRatisDirectory() {
    return root.resolve("ratis");
  }

  public Path getLogDirectory() {
    return getRatisDirectory().resolve(getGroupId().getUuid().toString()).resolve("current");
  }

  /** Returns whether a full disk or quota explains {@code failure}, and a retry is safe. */
  public static boolean isDiskFull(Throwable failure) {
    boolean isFull = false;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LogSyncException) {
        return false;
      }
      // Matches the message, because Java exposes no errno. An unrecognized failure stops the
      // gateway, which is safe.
      String message = String.valueOf(cause.getMessage());
      isFull |= message.contains("No space left on device") || message.contains("quota exceeded");
    }
    return isFull;
  }

  /** Replaces the checkpoint with the complete and synced {@code file}, and erases the old one. */
  public void publishCheckpointDurably(Path file) throws IOException {
    if (Files.exists(getCheckpointFile())) {
      retainForErasure(getCheckpointFile());
    }
    Files.move(file, getCheckpointFile(), StandardCopyOption.ATOMIC_MOVE);
    eraseRetainedFiles();
  }

  /** Keeps the blocks of {@code file} after its deletion, until {@link #eraseRetainedFiles}. */
  void retainForErasure(Path file) throws IOException {
    Files.createLink(root.resolve(RETAINED_PREFIX + UUID.randomUUID()), file);
  }

  /** Makes all renames and deletions durable, and then zeroes the files that they removed. */
  void eraseRetainedFiles() throws IOException {
    DurableFiles.syncDirectory(root);
    DurableFiles.syncDirectory(getLogDirectory());
    try (var files = Files.newDirectoryStream(root, RETAINED_PREFIX + "*")) {
      for (Path file : files) {
        FileEraser.eraseRecursively(file);
      }
    }
  }

  /** Returns the closed log segments that end at or before {@code lastIndex}, by last index. */
  NavigableMap<Long, Path> listClosedSegments(long lastIndex) throws IOException {
    var segments = new TreeMap<Long, Path>();
    try (var files = Files.newDirectoryStream(getLogDirectory())) {
      for (Path file : files) {
        Matcher name = CLOSED_SEGMENT_PATTERN.matcher(file.getFileName().toString());
        if (name.matches()) {
          segments.put(Long.parseLong(name.group(1)), file);
        }
      }
    }
    return segments.headMap(lastIndex, true);
  }

  /** Returns the time since the last checkpoint, or without one, since this member was created. */
  Duration getCheckpointAge() throws IOException {
    Path file = Files.exists(getCheckpointFile()) ? getCheckpointFile() : getRatisDirectory();
    return Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now()).abs();
  }

  /**
   * Verifies all files and discards what is damaged, after raising {@code threshold} to cover it.
   */
  public Contents repairDurably(VoteThreshold threshold) throws IOException {
    FileEraser.eraseRecursively(getTemporaryCheckpointFile());
    FileEraser.eraseRecursively(getDownloadFile());
    DurableFiles.createDirectories(getLogDirectory());
    eraseRetainedFiles();
    boolean hasCheckpointFile = Files.exists(getCheckpointFile());
    Header checkpoint =
        hasCheckpointFile ? CheckpointFile.verifyFile(getCheckpointFile()).orElse(null) : null;
    var log =
        new RaftLogRepair(
            getLogDirectory(), checkpoint == null ? MemberState.NO_ENTRY : checkpoint.lastEntry());
    if (log.getLastDiscardedEntry().compareTo(log.getLastEntry()) > 0) {
      LOG.warn(
          "shard {}: discarding the log from {} to {}; it will catch up from its peers",
          shard,
          log.getLastEntry(),
          log.getLastDiscardedEntry());
      threshold.raiseMinimumDurably(log.getLastDiscardedEntry());
    }
    if (hasCheckpointFile && checkpoint == null) {
      LOG.warn(
          "shard {}: discarding {}, whose checksum is wrong; it will catch up from its peers",
          shard,
          getCheckpointFile());
      threshold.raiseMinimumDurably(FIRST_ENTRY);
      FileEraser.eraseRecursively(getCheckpointFile());
    }
    log.repairDurably();
    LogEntryProto configuration = log.findConfiguration();
    if (configuration == null) {
      configuration =
          checkpoint == null ? LogEntryProto.getDefaultInstance() : checkpoint.configuration();
    }
    long storedTerm = Math.max(readTerm(getTermFile()), readTerm(getMetadataFile()));
    MemberState state =
        MemberState.createWaiting(
            Math.max(storedTerm, log.getLastEntry().getTerm()),
            log.getLastEntry(),
            getNames(configuration.getConfigurationEntry().getPeersList()),
            getNames(configuration.getConfigurationEntry().getOldPeersList()),
            threshold.getEntry());
    return new Contents(state, checkpoint);
  }

  /**
   * Rewrites the two Ratis files that have no checksum. The vote for {@code self} refuses every
   * candidate of {@code term}, in which this member may have voted before its disk was rolled back.
   */
  public void writeMetadataDurably(long term, String self, @Nullable Header checkpoint)
      throws IOException {
    Path configurationFile = getLogDirectory().resolve("raft-meta.conf");
    if (checkpoint == null) {
      Files.deleteIfExists(configurationFile);
    } else {
      DurableFiles.writeAtomically(configurationFile, checkpoint.configuration().toByteArray());
    }
    DurableFiles.writeAtomically(getMetadataFile(), "term=" + term + "\nvotedFor=" + self + "\n");
  }

  private Path getMetadataFile() {
    return getLogDirectory().resolve("raft-meta");
  }

  private static long readTerm(Path file) throws IOException {
    if (!Files.exists(file)) {
      return 0;
    }
    Matcher term = TERM_PATTERN.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    return term.find() ? Long.parseLong(term.group(1)) : 0;
  }

  public static List<String> getNames(List<RaftPeerProto> peers) {
    return peers.stream().map(peer -> peer.getId().toStringUtf8()).toList();
  }
}
