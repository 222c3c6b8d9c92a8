package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.consensus.ratis.CheckpointFile;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the seed of {@link GroupSeeder} becomes this member's checkpoint. A seed replaces
 * every log of the group, so it needs evidence that the old group cannot commit: a seeded majority,
 * or no gateway with a log.
 */
final class SeedReviewer {
  private static final Logger LOG = LoggerFactory.getLogger(SeedReviewer.class);

  private final GroupStorage storage;

  /** Empty if the seed's checksum is wrong. */
  private final List<String> seedMembers;

  /** The gateways that can replace slow members. Without such moves it is 0. */
  private final int candidateCount;

  SeedReviewer(GroupStorage storage, int candidateCount) throws IOException {
    this.storage = storage;
    this.candidateCount = candidateCount;
    seedMembers =
        CheckpointFile.verifyFile(storage.getSeedFile())
            .map(header -> header.configuration().getConfigurationEntry().getPeersList())
            .map(GroupStorage::getNames)
            .orElse(List.of());
  }

  /**
   * Publishes or renames the seed, or returns false if {@code states} do not suffice.
   *
   * @param states by gateway; that of this member is {@link MemberState#UNKNOWN}
   * @param isComplete whether no further state is awaited
   */
  boolean reviewStates(Map<String, MemberState> states, boolean isComplete) throws IOException {
    List<String> logMembers = VoteThreshold.findNewestState(states).members();
    boolean hasLogMajority =
        countMembers(logMembers, states, SeedReviewer::hasLog) > logMembers.size() / 2;
    long seededCount = 1 + countMembers(seedMembers, states, SeedReviewer::isSeeded);
    boolean hasSeededMajority = seededCount > seedMembers.size() / 2;
    // The seed names the placement, whose majority can be a minority of a group with substitutes.
    boolean isOldGroupStopped = hasSeededMajority && candidateCount <= seedMembers.size();
    if (!hasLogMajority && !isOldGroupStopped && !isComplete) {
      return false;
    }
    if (!hasLogMajority
        && (hasSeededMajority || states.values().stream().noneMatch(SeedReviewer::hasLog))) {
      storage.publishCheckpointDurably(storage.getSeedFile());
    } else {
      LOG.warn(
          "shard {}: `vadelma recover` did not run on a majority of {}; discarding the restored"
              + " state, and catching up from the peers",
          storage.shard(),
          seedMembers);
      Files.move(storage.getSeedFile(), GroupSeeder.getReplacedPath(storage, Instant.now()));
      DurableFiles.syncDirectory(storage.root());
    }
    return true;
  }

  private static long countMembers(
      List<String> members, Map<String, MemberState> states, Predicate<MemberState> condition) {
    return members.stream().map(states::get).filter(Objects::nonNull).filter(condition).count();
  }

  private static boolean hasLog(MemberState state) {
    return state.lastIndex() >= 0;
  }

  private static boolean isSeeded(MemberState state) {
    return !hasLog(state) && state.getVoteThreshold().equals(GroupStorage.FIRST_ENTRY);
  }
}
