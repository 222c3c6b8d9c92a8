package com.vadelma.vault.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.VaultClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One reading of the gateways' {@code /metrics} and {@code /v1/status}.
 *
 * @param counters for each gateway, each counter's sum over its labels; empty without an answer
 * @param storedSlots the shards' stored pages, or 0 if the server does not report them
 */
record ClusterCounters(List<Map<String, Double>> counters, long storedSlots, long liveBytes) {
  private static final String PREFIX = "vadelma_";
  private static final String SUFFIX = "_total";
  private static final double MAX_STEADY_GROWTH = 0.02;
  private static final int TIMEOUT_SECONDS = 2;

  static ClusterCounters read(VaultClient client) {
    var metricsResponses = sendToAll(client, "/metrics", 200);
    var statusResponses = sendToAll(client, "/v1/status", 200);
    var counters = new ArrayList<Map<String, Double>>();
    for (var response : metricsResponses) {
      counters.add(parseCounters(response.join().map(ApiResponse::getText).orElse("")));
    }
    var shards = new HashMap<Integer, JsonNode>();
    for (var response : statusResponses) {
      for (JsonNode shard :
          response
              .join()
              .map(status -> status.parseJson().findParents("stored_slots"))
              .orElse(List.of())) {
        shards.put(shard.path("shard").asInt(), shard);
      }
    }
    return new ClusterCounters(
        counters,
        shards.values().stream().mapToLong(shard -> shard.path("stored_slots").asLong()).sum(),
        shards.values().stream().mapToLong(shard -> shard.path("live_bytes").asLong()).sum());
  }

  /** Returns whether a gateway refuses the client's credential for lack of the monitor right. */
  static boolean isForbidden(VaultClient client) {
    return sendToAll(client, "/metrics", 403).stream().anyMatch(each -> each.join().isPresent());
  }

  private static List<CompletableFuture<Optional<ApiResponse>>> sendToAll(
      VaultClient client, String path, int expectedStatus) {
    return IntStream.range(0, client.getGatewayUrls().size())
        .mapToObj(
            index ->
                client
                    .sendAsync(index, ApiRequest.of("GET", path))
                    .handle(
                        (response, _) ->
                            Optional.ofNullable(response)
                                .filter(found -> found.getStatus() == expectedStatus))
                    .completeOnTimeout(Optional.empty(), TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .toList();
  }

  /** Parses the product's counters from Prometheus text, without their prefix and suffix. */
  static Map<String, Double> parseCounters(String text) {
    var sums = new HashMap<String, Double>();
    for (String line : text.lines().filter(line -> line.startsWith(PREFIX)).toList()) {
      String name = line.split("[{ ]", 2)[0];
      if (name.endsWith(SUFFIX)) {
        double value = Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
        sums.merge(
            name.substring(PREFIX.length(), name.length() - SUFFIX.length()), value, Double::sum);
      }
    }
    return sums;
  }

  /** Returns each counter's increase over the gateways that answered both times. */
  Map<String, Long> subtractCounters(ClusterCounters earlier) {
    var increases = new TreeMap<String, Long>();
    for (int index = 0; index < counters.size(); index++) {
      Map<String, Double> before = earlier.counters.get(index);
      if (!before.isEmpty()) {
        counters
            .get(index)
            .forEach(
                (name, value) ->
                    increases.merge(
                        name,
                        Math.max(0, Math.round(value - before.getOrDefault(name, 0.0))),
                        Long::sum));
      }
    }
    return increases;
  }

  /** Returns the share of fetches of existing records that needed no provider, or null. */
  @Nullable Double computeHitRate(ClusterCounters earlier) {
    Map<String, Long> increases = subtractCounters(earlier);
    long hitCount = increases.getOrDefault("cache_hits", 0L);
    long totalCount = hitCount + increases.getOrDefault("cache_misses", 0L);
    return totalCount == 0 ? null : (double) hitCount / totalCount;
  }

  /** Returns whether extents were deleted and the stored slots have stopped growing. */
  boolean isSteadySince(ClusterCounters earlier) {
    return Objects.requireNonNullElse(subtractCounters(earlier).get("extents_deleted"), 0L) > 0
        && storedSlots > 0
        && storedSlots <= earlier.storedSlots * (1 + MAX_STEADY_GROWTH);
  }
}
