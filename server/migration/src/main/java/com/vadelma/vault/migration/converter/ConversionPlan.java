package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.Placement;
import com.vadelma.vault.consensus.ratis.StoredLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which gateway converts each shard, and from what. Each gateway derives the same plan. */
public record ConversionPlan(PadFormat padFormat, double dummyRatio, List<ShardPlan> shards) {
  /**
   * The plan of one shard.
   *
   * @param members those of its new group. The first converts it, and gets the seed.
   * @param log the newest log, which is the first member's; null if no gateway has one
   * @param hasLogMajority whether that log is known to have every committed entry
   */
  public record ShardPlan(
      int shard, List<String> members, StoredLog.@Nullable Summary log, boolean hasLogMajority) {}

  static ConversionPlan createPlan(
      Membership membership,
      int shardCount,
      int replicaCount,
      ConversionOptions options,
      List<GatewayReport> reports)
      throws IOException {
    var shards = new ArrayList<ShardPlan>();
    Map<String, Integer> assignedCounts = new HashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      Map<String, StoredLog.Summary> logs = collectLogs(reports, shard);
      StoredLog.Summary newest = logs.values().stream().max(StoredLog.Summary.ORDER).orElse(null);
      boolean hasLogMajority = newest != null && hasMajority(newest, logs);
      if (!hasLogMajority && !options.allowsBackup()) {
        throw new IOException(
            "shard %d has a Raft log at the gateways %s, and intact ones at no majority of its members; mount the gateways' disks, or repeat with --from-backup, which may lose the stores of the last second"
                .formatted(shard, logs.keySet()));
      }
      List<String> placement = Placement.selectMembers(membership, shard, shardCount, replicaCount);
      String converter =
          Stream.concat(placement.stream(), logs.keySet().stream())
              .filter(name -> newest == null || isSameEntry(logs.get(name), newest))
              .min(Comparator.comparingInt(name -> assignedCounts.getOrDefault(name, 0)))
              .orElseThrow();
      assignedCounts.merge(converter, 1, Integer::sum);
      List<String> members =
          Stream.concat(Stream.of(converter), placement.stream())
              .distinct()
              .limit(placement.size())
              .toList();
      shards.add(new ShardPlan(shard, members, newest, hasLogMajority));
    }
    return new ConversionPlan(options.padFormat(), options.dummyRatio(), shards);
  }

  private static Map<String, StoredLog.Summary> collectLogs(
      List<GatewayReport> reports, int shard) {
    var logs = new TreeMap<String, StoredLog.Summary>();
    for (GatewayReport report : reports) {
      StoredLog.Summary log = report.logs().get(shard);
      if (log != null) {
        logs.put(report.name(), log);
      }
    }
    return logs;
  }

  private static boolean isSameEntry(StoredLog.@Nullable Summary log, StoredLog.Summary newest) {
    return log != null && StoredLog.Summary.ORDER.compare(log, newest) == 0;
  }

  /** A majority of each half of the configuration shares a member with every commit's quorum. */
  private static boolean hasMajority(
      StoredLog.Summary newest, Map<String, StoredLog.Summary> logs) {
    Predicate<List<String>> isCovered =
        members ->
            2 * members.stream().map(logs::get).filter(log -> log != null && log.isIntact()).count()
                > members.size();
    return isCovered.test(newest.members())
        && (newest.oldMembers().isEmpty() || isCovered.test(newest.oldMembers()));
  }

  /** Throws if a gateway that has not committed this plan has run the paged engine since. */
  void checkLogsAreConverted(List<GatewayReport> reports) throws IOException {
    for (ShardPlan plan : shards) {
      for (var log : collectLogs(reports, plan.shard()).entrySet()) {
        if (plan.log() == null || StoredLog.Summary.ORDER.compare(log.getValue(), plan.log()) > 0) {
          throw new IOException(
              "gateway %s has changed shard %d since the conversion that the gateways %s have committed; those have served nothing since, so move their data directories aside, and repeat the command"
                  .formatted(
                      log.getKey(),
                      plan.shard(),
                      reports.stream()
                          .filter(report -> report.committedPlan() != null)
                          .map(GatewayReport::name)
                          .toList()));
        }
      }
    }
  }
}
