package com.vadelma.vault.verification.faults;

import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.history.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The scripts of the scenarios that depend on the files of a gateway's Raft members. */
record RaftSteps(FaultyCluster cluster, RecordedRun run, HistoryRecorder recorder) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** An election timeout, 3 s until a stalled candidate reopens its log, and another election. */
  private static final Duration REOPENING_TIME = Duration.ofSeconds(7);

  /**
   * Both followers restart, and take the uncommitted last entry of {@code leader} as their vote
   * threshold. That entry then disappears with the leader's disk.
   */
  void loseUncommittedEntries(String leader, List<String> followers, RandomGenerator random)
      throws IOException {
    cluster.killNodes(followers);
    List<List<String>> oldThresholds = new ArrayList<>();
    for (String follower : followers) {
      oldThresholds.add(readThresholds(follower));
    }
    cluster.startNodes(followers);
    for (int index = 0; index < followers.size(); index++) {
      String follower = followers.get(index);
      List<String> thresholds = oldThresholds.get(index);
      if (!Polling.waitUntil(
          START_TIMEOUT, () -> readThresholds(follower).stream().noneMatch(thresholds::contains))) {
        throw new CheckFailedException("SERVICE_RETURNS: " + follower + " sets no vote threshold");
      }
    }
    cluster.damageDisks(List.of(leader), DiskDamage.WIPE, random);
    cluster.startNodes(List.of(leader));
    new VerdictChecker(cluster, run)
        .waitForService(followers, "SERVICE_RETURNS: with all gateways running");
  }

  /**
   * {@code intact} and {@code damaged} commit writes that {@code lagging} misses. While {@code
   * intact} is paused, bits flip in the logs of {@code damaged}, and a full disk makes it reopen
   * them. If it then takes part in an election, the writes are lost.
   */
  void reopenDamagedLogs(String intact, String damaged, String lagging, RandomGenerator random)
      throws IOException, InterruptedException {
    // The name of a closed segment, or a checkpoint, would reveal which entries are missing.
    cluster.restartWithoutLogErasure(damaged);
    run.checkRedundancy();
    cluster.blockBothWays(List.of(lagging), List.of(intact, damaged));
    new VerdictChecker(cluster, run)
        .waitForService(List.of(intact, damaged), "SERVICE_CONTINUES: without " + lagging);
    cluster.pauseNodes(List.of(intact));
    recorder.recordEvent("flip bits in the logs of " + damaged + ", and fail its next votes");
    List<Path> links = new ArrayList<>();
    for (GroupStorage group : cluster.listRaftGroups(damaged)) {
      try (Stream<Path> files = Files.list(group.getLogDirectory())) {
        for (Path file : files.filter(RaftSteps::isOpenSegment).toList()) {
          DiskDamage.FLIP_BITS.damageFile(file, random);
        }
      }
      // Ratis writes its term and vote through this file, and gets ENOSPC.
      Path link = group.getLogDirectory().resolve("raft-meta.tmp");
      Files.deleteIfExists(link);
      links.add(Files.createSymbolicLink(link, Path.of("/dev/full")));
    }
    // Discards the appends that the proxies hold, which would bring the lagging gateway up to date.
    cluster.closeBlockedConnections();
    cluster.unblockAllTraffic();
    Thread.sleep(REOPENING_TIME);
    for (Path link : links) {
      if (Files.isSymbolicLink(link)) {
        Files.deleteIfExists(link);
      }
    }
  }

  private static boolean isOpenSegment(Path file) {
    return file.getFileName().toString().startsWith("log_inprogress_");
  }

  /** Returns the number of each shard with the content of its threshold file. */
  private List<String> readThresholds(String gateway) throws IOException {
    List<String> thresholds = new ArrayList<>();
    for (GroupStorage group : cluster.listRaftGroups(gateway)) {
      Path file = group.getVoteThresholdFile();
      thresholds.add(
          group.shard() + (Files.exists(file) ? Arrays.toString(Files.readAllBytes(file)) : ""));
    }
    return thresholds;
  }
}
