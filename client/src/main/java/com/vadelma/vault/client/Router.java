package com.vadelma.vault.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the gateway for a request: the leader of the record's shard if that is known and
 * reachable, otherwise a random reachable gateway. A wrong choice costs only a forwarding hop.
 *
 * <p>With a routing key the router computes an id's shard. Without one it remembers the {@code
 * Vadelma-Shard} header of earlier responses in a direct-mapped cache. Thread-safe: a race on the
 * cache loses a hint.
 *
 * <pre>
 * cache entry: 16 bits of the id's hash | 16 bits shard + 1
 * </pre>
 */
final class Router {
  private static final int SHARD_MASK = 0xffff;

  private final List<Gateway> gateways;
  private final int[] shardCache;

  private volatile int[] leaderByShard = {};
  private volatile @Nullable RoutingKey routingKey;

  Router(List<Gateway> gateways, int cacheSize) {
    this.gateways = gateways;
    shardCache = new int[cacheSize];
  }

  boolean isLeaderRoutingEnabled() {
    return shardCache.length > 0;
  }

  /** Returns a gateway index for {@code path}, other than {@code excludedIndex} if possible. */
  int chooseGateway(String path, int excludedIndex) {
    int leader = findLeader(path);
    if (leader >= 0 && leader != excludedIndex && gateways.get(leader).reachable) {
      return leader;
    }
    int choice = -1;
    int candidateCount = 0;
    var random = ThreadLocalRandom.current();
    for (int index = 0; index < gateways.size(); index++) {
      if (index != excludedIndex
          && gateways.get(index).reachable
          && random.nextInt(++candidateCount) == 0) {
        choice = index;
      }
    }
    return choice >= 0 ? choice : random.nextInt(gateways.size());
  }

  void recordShard(String path, ApiResponse response) {
    String shard = response.getHeader("vadelma-shard");
    if (shard != null && routingKey == null && shardCache.length > 0) {
      long hash = hashPath(path);
      shardCache[toCacheIndex(hash)] =
          ((int) hash & ~SHARD_MASK) | ((Integer.parseInt(shard) + 1) & SHARD_MASK);
    }
  }

  private int findLeader(String path) {
    int[] leaders = leaderByShard;
    if (leaders.length == 0
        || shardCache.length == 0
        || !path.startsWith(RecordLimits.PATH_PREFIX)) {
      return -1;
    }
    RoutingKey key = routingKey;
    int shard =
        key == null
            ? findCachedShard(path)
            : key.computeShard(RecordLimits.decodePath(path), leaders.length);
    return shard >= 0 && shard < leaders.length ? leaders[shard] : -1;
  }

  private int findCachedShard(String path) {
    long hash = hashPath(path);
    int entry = shardCache[toCacheIndex(hash)];
    return ((entry ^ (int) hash) & ~SHARD_MASK) == 0 ? (entry & SHARD_MASK) - 1 : -1;
  }

  private int toCacheIndex(long hash) {
    return (int) (((hash >>> 32) * shardCache.length) >>> 32);
  }

  /** A multiplicative hash, because {@link String#hashCode} collides often on similar ids. */
  private static long hashPath(String path) {
    long hash = 0;
    for (int index = 0; index < path.length(); index++) {
      hash = (Long.rotateLeft(hash, 23) ^ path.charAt(index)) * 0x9e3779b97f4a7c15L;
    }
    return hash;
  }

  /** Ignores leaders outside the configured URLs, so that the token goes nowhere else. */
  void updateLeaders(JsonNode routing) {
    String hexKey = routing.path("routing_key").asText();
    if (routingKey == null && hexKey.matches("[0-9a-f]{64}")) {
      routingKey = new RoutingKey(hexKey);
    }
    List<String> urls = gateways.stream().map(gateway -> gateway.url.toString()).toList();
    leaderByShard =
        routing.path("leaders").valueStream().mapToInt(url -> urls.indexOf(url.asText())).toArray();
  }
}
