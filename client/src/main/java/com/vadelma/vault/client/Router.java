package com.vadelma.vault.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.network.ChildShard;
import com.vadelma.vault.network.ShardHash;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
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
 * cache element: 16 bits of the id's hash | 16 bits shard + 1
 * </pre>
 */
final class Router {
  private static final int SHARD_MASK = 0xffff;

  private record RoutingTable(int[] leaderByShard, List<ChildShard> children) {}

  private final List<Gateway> gateways;
  private final int[] shardCache;

  private volatile RoutingTable table = new RoutingTable(new int[0], List.of());
  private volatile @Nullable ThreadLocal<ShardHash> shardHashes;

  Router(List<Gateway> gateways, int cacheSize) {
    this.gateways = gateways;
    shardCache = new int[cacheSize];
  }

  boolean isLeaderRoutingEnabled() {
    return shardCache.length > 0;
  }

  /** Returns a gateway index for {@code request}, other than {@code excludedIndex} if possible. */
  int chooseGateway(ApiRequest request, int excludedIndex) {
    int leader = findLeader(request.recordId());
    return leader >= 0 && leader != excludedIndex && gateways.get(leader).reachable
        ? leader
        : chooseRandomGateway(excludedIndex);
  }

  int chooseRandomGateway(int excludedIndex) {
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

  void recordShard(ApiRequest request, ApiResponse response) {
    String shard = response.getHeader(ApiResponse.SHARD_HEADER);
    String id = request.recordId();
    if (id != null && shard != null && shardHashes == null && shardCache.length > 0) {
      long hash = hashId(id);
      shardCache[toCacheIndex(hash)] =
          ((int) hash & ~SHARD_MASK) | ((Integer.parseInt(shard) + 1) & SHARD_MASK);
    }
  }

  /** Returns the index of the gateway that leads the shard of {@code id}, or -1 if unknown. */
  int findLeader(@Nullable String id) {
    int[] leaders = table.leaderByShard();
    int shard = id == null || shardCache.length == 0 ? -1 : findShard(id);
    return shard >= 0 && shard < leaders.length ? leaders[shard] : -1;
  }

  /** Returns the shard of {@code id}, or -1 if unknown. Requires leader routing. */
  int findShard(String id) {
    RoutingTable current = table;
    ThreadLocal<ShardHash> hashes = shardHashes;
    if (current.leaderByShard().length == 0) {
      return -1;
    }
    return hashes == null
        ? findCachedShard(id)
        : ShardHash.selectShard(
            hashes.get().computeHash(id.getBytes(StandardCharsets.UTF_8)),
            current.leaderByShard().length - current.children().size(),
            current.children());
  }

  private int findCachedShard(String id) {
    long hash = hashId(id);
    int element = shardCache[toCacheIndex(hash)];
    return ((element ^ (int) hash) & ~SHARD_MASK) == 0 ? (element & SHARD_MASK) - 1 : -1;
  }

  private int toCacheIndex(long hash) {
    return (int) (((hash >>> 32) * shardCache.length) >>> 32);
  }

  /** A multiplicative hash, because {@link String#hashCode} collides often on similar ids. */
  private static long hashId(String id) {
    long hash = 0;
    for (int index = 0; index < id.length(); index++) {
      hash = (Long.rotateLeft(hash, 23) ^ id.charAt(index)) * 0x9e3779b97f4a7c15L;
    }
    return hash;
  }

  /** Ignores leaders outside the configured URLs, so that the token goes nowhere else. */
  void updateLeaders(JsonNode routing) {
    String hexKey = routing.path("routing_key").asText();
    if (shardHashes == null && hexKey.matches("[0-9a-f]{64}")) {
      shardHashes = ThreadLocal.withInitial(() -> new ShardHash(HexFormat.of().parseHex(hexKey)));
    }
    List<String> urls = gateways.stream().map(gateway -> gateway.url.toString()).toList();
    int[] leaders =
        routing.path("leaders").valueStream().mapToInt(url -> urls.indexOf(url.asText())).toArray();
    table =
        new RoutingTable(
            leaders, routing.path("children").valueStream().map(Router::parseChild).toList());
  }

  private static ChildShard parseChild(JsonNode child) {
    return new ChildShard(
        child.path("shard").asInt(),
        child.path("parent").asInt(),
        child.path("residue").asInt(),
        child.path("modulus").asInt());
  }
}
