package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.network.ChildShard;
import com.vadelma.vault.network.ShardHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shards of a cluster and the routing hashes of each. A split appends children, which are never
 * changed or removed. The map only steers requests: a shard refuses the records that it does not
 * own.
 *
 * <pre>
 * settled -> planned  {@link #planSplit}: the children's Raft groups start, empty
 * planned -> started  {@link #startSplit}: the plan is backed up, so the parents may move records
 * started -> settled  {@link #finishSplit}: every parent has finished its handovers
 * </pre>
 *
 * @param version increases with each change
 * @param children in the order of their shard numbers, which follow the initial ones
 * @param startedShardCount the shards below this number may hold records
 * @param settledShardCount the shards below this number need nothing more from a parent
 */
public record ShardMap(
    long version,
    int initialShardCount,
    List<ChildShard> children,
    int startedShardCount,
    int settledShardCount) {

  public ShardMap {
    children = List.copyOf(children);
    int shardCount = initialShardCount + children.size();
    if (initialShardCount < 1
        || settledShardCount < initialShardCount
        || startedShardCount < settledShardCount
        || shardCount < startedShardCount
        || shardCount > GatewayConfig.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "the initial, settled, started and total shard counts must ascend from 1 to %d, but are %d, %d, %d and %d"
              .formatted(
                  GatewayConfig.MAX_SHARD_COUNT,
                  initialShardCount,
                  settledShardCount,
                  startedShardCount,
                  shardCount));
    }
  }

  /** Returns the map of a cluster that has never split a shard. */
  public static ShardMap createInitial(int shardCount) {
    return new ShardMap(1, shardCount, List.of(), shardCount, shardCount);
  }

  public int countShards() {
    return initialShardCount + children.size();
  }

  public boolean hasUnfinishedSplit() {
    return settledShardCount < countShards();
  }

  /** Returns the shard that owns {@code routingHash} once the map is settled. */
  public int selectShard(int routingHash) {
    return ShardHash.selectShard(routingHash, initialShardCount, children);
  }

  /** {@code shard} must be at least {@code initialShardCount}. */
  public ChildShard getChild(int shard) {
    return children.get(shard - initialShardCount);
  }

  /** Returns the children to which {@code parent} may move, or has moved, records. */
  public List<ChildShard> listStartedChildren(int parent) {
    return children.stream()
        .filter(child -> child.parent() == parent && child.shard() < startedShardCount)
        .toList();
  }

  public List<ChildShard> listUnsettledChildren() {
    return children.subList(settledShardCount - initialShardCount, children.size());
  }

  /**
   * Returns a map of {@code targetCount} shards. Each present shard is divided into equal classes,
   * so that the largest class is as small as possible.
   */
  public ShardMap planSplit(int targetCount) {
    int shardCount = countShards();
    if (hasUnfinishedSplit()) {
      throw new IllegalArgumentException("the split to " + shardCount + " shards is unfinished");
    }
    if (targetCount <= shardCount || targetCount > GatewayConfig.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "the shard count must be above the present %d and at most %d, but is %d"
              .formatted(shardCount, GatewayConfig.MAX_SHARD_COUNT, targetCount));
    }
    int[] oldModuli = IntStream.range(0, shardCount).map(this::findModulus).toArray();
    int[] newModuli = oldModuli.clone();
    for (int count = shardCount; count < targetCount; count++) {
      int largest =
          IntStream.range(0, shardCount)
              .boxed()
              .min(Comparator.comparingInt(shard -> newModuli[shard]))
              .orElseThrow();
      newModuli[largest] += oldModuli[largest];
    }
    var planned = new ArrayList<>(children);
    for (int parent = 0; parent < shardCount; parent++) {
      int step = oldModuli[parent];
      for (int residue = getResidue(parent) + step; residue < newModuli[parent]; residue += step) {
        planned.add(
            new ChildShard(initialShardCount + planned.size(), parent, residue, newModuli[parent]));
      }
    }
    return new ShardMap(version + 1, initialShardCount, planned, shardCount, shardCount);
  }

  public ShardMap startSplit() {
    return new ShardMap(version + 1, initialShardCount, children, countShards(), settledShardCount);
  }

  public ShardMap finishSplit() {
    return new ShardMap(version + 1, initialShardCount, children, startedShardCount, countShards());
  }

  private int getResidue(int shard) {
    return shard < initialShardCount ? shard : getChild(shard).residue();
  }

  private int findModulus(int shard) {
    return children.stream()
        .filter(child -> child.shard() == shard || child.parent() == shard)
        .mapToInt(ChildShard::modulus)
        .max()
        .orElse(initialShardCount);
  }
}
