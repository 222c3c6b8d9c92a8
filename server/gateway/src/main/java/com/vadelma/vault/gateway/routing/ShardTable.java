package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The shard replicas that this gateway hosts. Thread-safe. */
public final class ShardTable {
  private final String gatewayName;
  private final int shardCount;
  private final ConcurrentNavigableMap<Integer, HostedShard> shards = new ConcurrentSkipListMap<>();
  private final List<Runnable> claimListeners = new CopyOnWriteArrayList<>();

  public ShardTable(String gatewayName, int shardCount) {
    this.gatewayName = gatewayName;
    this.shardCount = shardCount;
  }

  /**
   * Hosts {@code shard}, whose thread is {@code scheduler}. Once elected, it starts to lead when
   * {@code mayLead} holds.
   */
  public HostedShard addShard(
      int index, Shard shard, Scheduler scheduler, BooleanSupplier mayLead) {
    var hosted = new HostedShard(index, shard, scheduler, mayLead, this::notifyListeners);
    shards.put(index, hosted);
    hosted.pollStatus();
    return hosted;
  }

  public void removeShard(int index) {
    shards.remove(index);
    notifyListeners();
  }

  public String getGatewayName() {
    return gatewayName;
  }

  public int getShardCount() {
    return shardCount;
  }

  public @Nullable HostedShard getShard(int index) {
    return shards.get(index);
  }

  public List<HostedShard> getShards() {
    return List.copyOf(shards.values());
  }

  List<LeaderClaim> getClaims() {
    return shards.values().stream()
        .map(shard -> shard.getClaim(gatewayName))
        .filter(Objects::nonNull)
        .toList();
  }

  void addClaimListener(Runnable listener) {
    claimListeners.add(listener);
  }

  private void notifyListeners() {
    claimListeners.forEach(Runnable::run);
  }

  /** Returns the write faults that the shards led here reported last. */
  public ShardStatus.WriteFaults findWriteFaults() {
    return getShards().stream()
        .map(HostedShard::getLeaderStatus)
        .filter(Objects::nonNull)
        .map(ShardStatus.LeaderStatus::writeFaults)
        .reduce(ShardStatus.WriteFaults.NONE, ShardStatus.WriteFaults::merge);
  }
}
