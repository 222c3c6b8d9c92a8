package com.vadelma.vault.consensus;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeTls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The settings of a {@code ConsensusServer}.
 *
 * @param gatewayName this gateway's name in {@code membership}
 * @param listenAddress differs from the address in {@code membership} behind address translation
 * @param directory holds one subdirectory per hosted group
 * @param shardCount read again several times a second; a split increases it
 * @param replicaCount the number of members of each group
 * @param membership read again several times a second
 * @param checkpointIntervalBytes the least log volume between two checkpoints
 * @param erasureDeadline the time within which dead data, such as a pad seed, leaves every disk
 */
public record ConsensusConfig(
    String gatewayName,
    InetSocketAddress listenAddress,
    Path directory,
    IntSupplier shardCount,
    int replicaCount,
    Supplier<Membership> membership,
    NodeTls tls,
    long checkpointIntervalBytes,
    Duration erasureDeadline) {
  private static final long DEFAULT_CHECKPOINT_INTERVAL_BYTES = 64L << 20;

  /** Creates the production configuration of {@code gateway}. */
  public ConsensusConfig(
      GatewayConfig gateway, IntSupplier shardCount, Supplier<Membership> membership, NodeTls tls) {
    this(
        gateway.name(),
        new InetSocketAddress(gateway.host(), gateway.raftPort()),
        getDirectory(gateway),
        shardCount,
        gateway.replicaCount(),
        membership,
        tls,
        DEFAULT_CHECKPOINT_INTERVAL_BYTES,
        Duration.ofSeconds(gateway.shardSettings().erasureDeadlineSeconds()));
  }

  /** Returns the directory of the Raft state of {@code gateway}. */
  public static Path getDirectory(GatewayConfig gateway) {
    return gateway.dataDirectory().resolve("raft");
  }

  /** Returns the gateways that should host {@code shard}, the preferred leader first. */
  public List<String> getDesiredMembers(int shard) {
    return Placement.selectMembers(membership.get(), shard, shardCount.getAsInt(), replicaCount);
  }

  /**
   * Returns how often old files are erased. The directory forgets a pad seed within three quarters
   * of the erasure deadline, and the next checkpoint must follow within the rest.
   */
  public Duration getErasurePeriod() {
    return erasureDeadline.dividedBy(8);
  }

  public boolean isStandby(String gateway) {
    return Placement.listStandbys(membership.get(), shardCount.getAsInt()).contains(gateway);
  }
}
