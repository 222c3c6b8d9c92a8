package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.ratis.CheckpointFile;
import com.vadelma.vault.consensus.ratis.FileEraser;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.ratis.RatisMember;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import com.vadelma.vault.consensus.transport.CheckpointTransfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Restarts a group from a state that comes from outside Raft. One member gets it as its checkpoint
 * if {@link SeedReviewer} accepts it, and the vote threshold lets only that member be elected. All
 * members must be stopped.
 */
public final class GroupSeeder {
  private static final Pattern REPLACED_PATTERN =
      Pattern.compile("shard-\\d+\\.replaced-(\\d{1,18})");

  /** The terms between two recoveries. Exceeds the clock's seconds, and 2,000 gaps of a fence. */
  private static final long TERMS_PER_RECOVERY = 4_000_000_000L;

  /**
   * A restored state.
   *
   * @param lastTerm the highest term of its log entries, or 0
   * @param recoveryCount no less than the number of earlier recoveries, which a backup without log
   *     entries shows too
   */
  public record Seed(Checkpoint checkpoint, long lastTerm, long recoveryCount) {}

  private GroupSeeder() {}

  /** Returns whether {@code directory} holds files of {@code shard}. */
  public static boolean hasGroup(Path directory, int shard) {
    return Files.exists(GroupStorage.locateGroup(directory, shard).root());
  }

  /** Returns the shards from {@code firstShard} on that have a group in {@code directory}. */
  public static List<Integer> listGroupsFrom(Path directory, int firstShard) {
    return IntStream.range(firstShard, GatewayConfig.MAX_SHARD_COUNT)
        .filter(shard -> hasGroup(directory, shard))
        .boxed()
        .toList();
  }

  /**
   * Replaces the files of {@code shard}; the old ones are renamed, and kept for a time.
   *
   * @param seed the state, at exactly one of {@code members}; null at the others
   */
  public static void seedMember(
      Path directory, int shard, List<String> members, @Nullable Seed seed, Instant now)
      throws IOException {
    GroupStorage storage = GroupStorage.locateGroup(directory, shard);
    if (hasGroup(directory, shard)) {
      Files.move(storage.root(), getReplacedPath(storage, now));
    }
    DurableFiles.createDirectories(storage.getLogDirectory());
    new VoteThreshold(storage.getVoteThresholdFile()).raiseMinimumDurably(GroupStorage.FIRST_ENTRY);
    if (seed == null) {
      return;
    }
    // The term and the index must exceed those of any old disk that comes back later. So they are
    // in the range after that of the backup, where the clock orders repeated recoveries.
    long lastRange = Math.max(seed.lastTerm() / TERMS_PER_RECOVERY, seed.recoveryCount());
    Instant time = now.plusSeconds((lastRange + 1) * TERMS_PER_RECOVERY);
    TermIndex lastEntry = TermIndex.valueOf(time.getEpochSecond(), time.toEpochMilli() * 100);
    LogEntryProto configuration =
        LogEntryProto.newBuilder()
            .setTerm(lastEntry.getTerm())
            .setIndex(lastEntry.getIndex())
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder()
                    .addAllPeers(
                        RatisMember.toPeers(members).stream()
                            .map(RaftPeer::getRaftPeerProto)
                            .toList()))
            .build();
    try (var channel = CheckpointTransfer.createFile(storage.getTemporaryCheckpointFile())) {
      CheckpointFile.writeDurably(
          channel, new CheckpointFile.Header(lastEntry, configuration), seed.checkpoint());
    }
    Files.move(storage.getTemporaryCheckpointFile(), storage.getSeedFile());
    DurableFiles.syncDirectory(storage.root());
  }

  static Path getReplacedPath(GroupStorage storage, Instant now) {
    Path root = storage.root();
    return root.resolveSibling(root.getFileName() + ".replaced-" + now.toEpochMilli());
  }

  /** Erases the files in {@code directory} that were replaced before {@code limit}. */
  static void eraseReplacedFiles(Path directory, Instant limit) throws IOException {
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = REPLACED_PATTERN.matcher(path.getFileName().toString());
        if (name.matches() && Long.parseLong(name.group(1)) < limit.toEpochMilli()) {
          FileEraser.eraseRecursively(path);
        }
      }
    }
  }
}
