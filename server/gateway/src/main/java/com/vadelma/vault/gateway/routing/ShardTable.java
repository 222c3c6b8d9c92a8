package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The shard replicas that this gateway hosts. Thread-safe. */
public final class ShardTable {
  private final String gatewayName;
  private final Supplier<ShardMap> shardMap;
  private final ConcurrentNavigableMap<Integer, HostedShard> shards = new ConcurrentSkipListMap<>();
  private final List<Runnable> claimListeners = new CopyOnWriteArrayList<>();

  public ShardTable(String gatewayName, Supplier<ShardMap> shardMap) {
    this.gatewayName = gatewayName;
    this.shardMap = shardMap;
  }

  /**
   * Hosts {@code shard}, whose thread is {@code scheduler}. Once elected, it starts to lead when
   * {@code mayLead} holds.
   */
  public HostedShard addShard(
      int index, Shard shard, Scheduler scheduler, BooleanSupplier mayLead) {
    var hosted = new HostedShard(index, shard, scheduler, mayLead, this::notifyListeners);
    shards.put(index, hosted);
    hosted.pollActivation();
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
    return getShardMap().countShards();
  }

  public ShardMap getShardMap() {
    return shardMap.get();
  }

  public @Nullable HostedShard getShard(int index) {
    return shards.get(index);
  }

  /** Returns the replica of shard {@code index}, or throws if this gateway has none. */
  public Shard requireShard(int index) throws IOException {
    HostedShard hosted = shards.get(index);
    if (hosted == null) {
      throw new IOException("shard " + index + " is not hosted here");
    }
    return hosted.getShard();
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

  /** Makes the routers read the claims and the shard map again. */
  public void notifyListeners() {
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
