package com.vadelma.vault.verification.faults;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ShardSplitter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks leaders, readiness and revocation through the HTTP API. Each check throws if it fails.
 *
 * @param names the gateways, in the order of the URLs of {@code client}
 */
record GatewayChecks(Path clusterFile, VaultClient client, List<String> names) {
  private static final Duration BALANCE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration READINESS_INTERVAL = Duration.ofMillis(100);
  private static final String CREDENTIALS_PATH = "/v1/admin/credentials";
  private static final String CREDENTIAL_NAME = "verify-faults";

  /** Waits until the cluster is healthy and each shard has its preferred leader. */
  void waitUntilBalanced() throws IOException {
    if (!Polling.waitUntil(BALANCE_TIMEOUT, this::isBalanced)) {
      throw new CheckFailedException("LEADERSHIP_RETURNS: " + fetchReport().shards());
    }
  }

  /** Sends one attempt with the command line's timeout, which is longer than the load's. */
  void startSplit(int shardCount) throws IOException {
    try (var operator =
        new VaultClient(ClientConfig.readClusterFile(clusterFile).disableRetries())) {
      new GatewayChecks(clusterFile, operator, names)
          .sendChecked(
              "SPLIT_FINISHES",
              names.getFirst(),
              ApiRequest.of("PUT", "/v1/admin/shards")
                  .withBody(Json.toBytes(new ShardSplitter.Target(shardCount))));
    }
  }

  void waitUntilSplitFinishes() throws IOException {
    if (!Polling.waitUntil(BALANCE_TIMEOUT, () -> fetchReport().splitSteps().isEmpty())) {
      throw new CheckFailedException("SPLIT_FINISHES: " + fetchReport().splitSteps());
    }
  }

  /** Returns the leader of shard 0. */
  String waitForLeader() throws IOException {
    var leaders = new ArrayList<String>();
    Polling.Condition hasLeader =
        () -> {
          Optional.ofNullable(fetchReport().shards().getFirst().leader()).ifPresent(leaders::add);
          return !leaders.isEmpty();
        };
    if (!Polling.waitUntil(BALANCE_TIMEOUT, hasLeader)) {
      throw new CheckFailedException("SERVICE_RETURNS: shard 0 has no leader");
    }
    return leaders.getFirst();
  }

  private boolean isBalanced() {
    ClusterReport report = fetchReport();
    return report.health() == ClusterReport.Health.HEALTHY
        && report.shards().stream().allMatch(ClusterReport.ShardReport::balanced);
  }

  /** Returns the shards with a majority of their replicas on {@code gateways}. */
  Set<Integer> findShardsWithMajority(List<String> gateways) {
    return fetchReport().shards().stream()
        .filter(
            shard ->
                2 * shard.members().stream().filter(gateways::contains).count()
                    > shard.members().size())
        .map(ClusterReport.ShardReport::shard)
        .collect(Collectors.toSet());
  }

  /** Returns the highest Raft term of each shard. */
  Map<Integer, Long> fetchTerms() {
    return names.stream()
        .flatMap(name -> fetchJson(name, "/v1/status", GatewayStatus.class).raft().stream())
        .collect(Collectors.toMap(GroupStatus::shard, GroupStatus::term, Math::max));
  }

  void checkTermsEqual(Map<Integer, Long> expectedTerms) {
    Map<Integer, Long> terms = fetchTerms();
    if (!terms.equals(expectedTerms)) {
      throw new CheckFailedException(
          "LEADERS_ARE_STABLE: the terms by shard changed from " + expectedTerms + " to " + terms);
    }
  }

  /** Polls {@code gateways} for {@code duration}, as a load balancer would. */
  void checkReadiness(List<String> gateways, Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      gateways.forEach(name -> sendChecked("STAYS_READY", name, ApiRequest.of("GET", "/readyz")));
      Thread.sleep(READINESS_INTERVAL);
    }
  }

  /** Issues an admin token, and checks that every gateway accepts it. */
  String issueToken(String gateway) throws IOException {
    String token = createCredential(gateway);
    List<String> accepting = listAcceptingGateways(token);
    if (!accepting.equals(names)) {
      throw new CheckFailedException(
          "SERVICE_CONTINUES: only " + accepting + " accept a new token");
    }
    return token;
  }

  /** Revokes {@code token} at {@code gateway}. No gateway may accept it after {@code delay}. */
  void checkRevocation(String token, String gateway, Duration delay)
      throws IOException, InterruptedException {
    deleteCredential(gateway);
    Thread.sleep(delay);
    List<String> accepting = listAcceptingGateways(token);
    if (!accepting.isEmpty()) {
      throw new CheckFailedException(
          "REVOKED_TOKEN_IS_REFUSED: %s accept the token %d s after its revocation"
              .formatted(accepting, delay.toSeconds()));
    }
  }

  /** Checks that {@code gateway} reaches a majority of the voters on the cluster's documents. */
  void checkCredentialsCanChange(String gateway) {
    createCredential(gateway);
    deleteCredential(gateway);
  }

  private String createCredential(String gateway) {
    byte[] grant = Json.toBytes(Map.of("name", CREDENTIAL_NAME, "rights", List.of("ADMIN")));
    ApiRequest request = ApiRequest.of("POST", CREDENTIALS_PATH).withBody(grant);
    return sendChecked("SERVICE_CONTINUES", gateway, request).parseJson().path("token").asText();
  }

  private void deleteCredential(String gateway) {
    sendChecked(
        "SERVICE_CONTINUES",
        gateway,
        ApiRequest.of("DELETE", CREDENTIALS_PATH + "/" + CREDENTIAL_NAME));
  }

  private List<String> listAcceptingGateways(String token) throws IOException {
    ApiRequest request = ApiRequest.of("GET", CREDENTIALS_PATH);
    try (var holder =
        new VaultClient(
            ClientConfig.readClusterFile(clusterFile).setToken(token).disableRetries())) {
      return names.stream()
          .filter(name -> holder.send(names.indexOf(name), request).getStatus() == 200)
          .toList();
    }
  }

  ClusterReport fetchReport() {
    return fetchJson(names.getFirst(), "/v1/cluster", ClusterReport.class);
  }

  private <T> T fetchJson(String gateway, String path, Class<T> type) {
    return Json.MAPPER.convertValue(
        sendChecked("SERVICE_CONTINUES", gateway, ApiRequest.of("GET", path)).parseJson(), type);
  }

  /** Returns the response, or reports a violation of {@code rule} if its status is not 2xx. */
  private ApiResponse sendChecked(String rule, String gateway, ApiRequest request) {
    ApiResponse response = client.send(names.indexOf(gateway), request);
    if (response.getStatus() / 100 != 2) {
      throw new CheckFailedException(
          "%s: %s answered %s %s with %s"
              .formatted(
                  rule, gateway, request.method(), request.path(), response.describeProblem()));
    }
    return response;
  }
}
