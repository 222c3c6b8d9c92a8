package com.vadelma.vault.consensus.comparison;

import com.vadelma.vault.consensus.comparison.GatewayComparison.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Gateways whose shards move by their {@link GatewayComparison}, in virtual time. Shard i prefers
 * gateway i, and its other members are the next two, or the next one and a standby.
 */
final class SimulatedCluster {
  private static final double CORE_COUNT = 8;

  record Move(Duration time, int shard, int source, int target) {}

  final List<GatewayComparison> gateways = new ArrayList<>();
  final List<Move> moves = new ArrayList<>();
  final int[] leaders;

  /** The delay of a gateway in the next interval. */
  IntUnaryOperator delayMillis = _ -> 10;

  double coresPerShard = 2.5;
  boolean movesShards = true;
  long nowNanos;

  SimulatedCluster(int gatewayCount, int shardCount) {
    leaders = IntStream.range(0, shardCount).toArray();
    for (int index = 0; index < gatewayCount; index++) {
      gateways.add(new GatewayComparison(() -> nowNanos));
    }
  }

  int countLedShards(int gateway) {
    return (int) IntStream.of(leaders).filter(leader -> leader == gateway).count();
  }

  private List<Integer> listMembers(int shard) {
    int standbyCount = gateways.size() - leaders.length;
    return leaders.length == 1 || standbyCount == 0
        ? List.of(shard, (shard + 1) % gateways.size(), (shard + 2) % gateways.size())
        : List.of(shard, leaders.length + shard % standbyCount, (shard + 1) % leaders.length);
  }

  void runFor(Duration duration) {
    for (long end = nowNanos + duration.toNanos(); nowNanos < end; ) {
      runInterval();
    }
  }

  void runInterval() {
    nowNanos += GatewayComparison.INTERVAL.toNanos();
    for (int index = 0; index < gateways.size(); index++) {
      int gateway = index;
      List<DelayReport> members =
          IntStream.range(0, leaders.length)
              .mapToObj(this::listMembers)
              .filter(names -> names.contains(gateway))
              .flatMap(List::stream)
              .distinct()
              .map(member -> gateways.get(member).getReport())
              .toList();
      var capacity =
          new Capacity(CORE_COUNT - coresPerShard * countLedShards(gateway), coresPerShard, true);
      var delay = new Delay("of the test", delayMillis.applyAsInt(gateway));
      gateways.get(gateway).recordInterval(List.of(delay), capacity, members);
    }
    for (int shard = 0; movesShards && shard < leaders.length; shard++) {
      balanceShard(shard);
    }
  }

  private void balanceShard(int shard) {
    GatewayComparison leader = gateways.get(leaders[shard]);
    Map<String, DelayReport> members = new HashMap<>();
    listMembers(shard).stream()
        .filter(member -> member != leaders[shard])
        .forEach(member -> members.put(member.toString(), gateways.get(member).getReport()));
    Optional<Target> target = leader.findTarget(members, null);
    if (target.isPresent()) {
      if (tryMove(shard, Integer.parseInt(target.get().name()), !target.get().isUrgent())) {
        leader.recordHandover();
      }
    } else if (leaders[shard] != shard
        && gateways.get(shard).getReport().canReplace(leader.getReport())) {
      tryMove(shard, shard, false);
    }
  }

  private boolean tryMove(int shard, int target, boolean needsSettling) {
    if (!gateways.get(target).tryReserve(shard, needsSettling, other -> leaders[other] == target)) {
      return false;
    }
    moves.add(new Move(Duration.ofNanos(nowNanos), shard, leaders[shard], target));
    leaders[shard] = target;
    return true;
  }
}
