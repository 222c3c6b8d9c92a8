package com.vadelma.vault.shard.api;

import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one shard replica.
 *
 * @param quarantinedPages the unreadable blocks, and one for each record without a body
 * @param oldestKeyGeneration the oldest key generation that stored data needs
 * @param extentRange null from a leader that may hold copies of moved records, whose deletion at a
 *     child it does not see
 * @param leader null on a follower
 */
public record ShardStatus(
    int shard,
    long recordCount,
    long liveBytes,
    long storedSlots,
    int quarantinedPages,
    int oldestKeyGeneration,
    ExtentCounts extents,
    @Nullable ExtentRange extentRange,
    @Nullable LeaderStatus leader) {

  /**
   * The count of the shard's striped extents, and the age of the oldest.
   *
   * @param striped those with stripes at one or more providers
   * @param oldestAgeSeconds by the directory's clock, which runs while the shard has a leader
   */
  public record ExtentCounts(long striped, long oldestAgeSeconds) {
    public static final ExtentCounts NONE = new ExtentCounts(0, 0);
  }

  /**
   * The numbers of the shard's extents.
   *
   * @param oldestNumber every extent with a lower number is released
   * @param nextNumber all data that is dead lies in extents with lower numbers
   */
  public record ExtentRange(long oldestNumber, long nextNumber) {}

  /**
   * What only the leader knows.
   *
   * @param refusalCause why operations are refused now, or null while all are served
   * @param unreachableProviders the providers of which no node replies
   * @param padPoolSize the log cells whose pads are written
   * @param repairBacklogExtents the data extents that lack a copy
   * @param backupBacklogExtents the extents of the directory backup that lack a copy
   * @param minSpareRatio the spare bytes per used byte that each provider needs for stores to be
   *     admitted
   * @param backupPosition that of the last applied log entry
   * @param engine null from a leader that is starting
   */
  public record LeaderStatus(
      @Nullable RefusalCause refusalCause,
      List<Integer> unreachableProviders,
      int padPoolSize,
      int repairBacklogExtents,
      int backupBacklogExtents,
      List<NodeStatus> nodes,
      WriteFaults writeFaults,
      @Nullable Double minSpareRatio,
      @Nullable Long backupPosition,
      @Nullable EngineStatus engine) {

    /** Returns whether fetches are served. A shard whose disks are full refuses only stores. */
    public boolean servesFetches() {
      return refusalCause == null || refusalCause == RefusalCause.DISK_FULL;
    }
  }

  /**
   * What replies but cannot take writes.
   *
   * @param providers those that make the shard refuse stores and deletes
   * @param nodes the names of the nodes that reject or lose puts
   * @param backupBlocked whether stores and deletes are refused because the directory backup needs
   *     a full backup, and those fail
   * @param roundsStalled whether rounds wait without progress, so that only cached records are
   *     served
   */
  public record WriteFaults(
      List<Integer> providers, List<String> nodes, boolean backupBlocked, boolean roundsStalled) {
    public static final WriteFaults NONE = new WriteFaults(List.of(), List.of());

    public WriteFaults(List<Integer> providers, List<String> nodes) {
      this(providers, nodes, false, false);
    }

    /** Returns these faults with {@code backupBlocked} replaced. */
    public WriteFaults withBackupBlocked(boolean isBlocked) {
      return new WriteFaults(providers, nodes, isBlocked, roundsStalled);
    }

    /** Returns the union of these faults and {@code other}. */
    public WriteFaults merge(WriteFaults other) {
      return new WriteFaults(
          Stream.concat(providers.stream(), other.providers.stream()).distinct().toList(),
          Stream.concat(nodes.stream(), other.nodes.stream()).distinct().toList(),
          backupBlocked || other.backupBlocked,
          roundsStalled || other.roundsStalled);
    }
  }

  /**
   * One storage node as the leader sees it.
   *
   * @param reachable whether it replies, and its extents were checked since it last started
   * @param extentCount this shard's extents on it
   */
  public record NodeStatus(String name, boolean reachable, boolean lowSpace, int extentCount) {}
}
