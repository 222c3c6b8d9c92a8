package com.vadelma.vault.verification.faults;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import com.vadelma.vault.gateway.membership.StopCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Compares the verdicts of {@code status}, {@code /readyz} and {@code safe-to-stop} with the
 * answers that clients get. Each check throws if it fails. A verdict may lag behind a fault, so
 * call a check only when the fault has taken effect, and while it lasts.
 */
final class VerdictChecker {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final FaultyCluster cluster;
  private final RecordedRun run;
  private List<String> mismatches = List.of();

  VerdictChecker(FaultyCluster cluster, RecordedRun run) {
    this.cluster = cluster;
    this.run = run;
  }

  /** Waits until the health and each gateway's readiness agree with a sample of requests. */
  void checkHealthAndReadiness() throws IOException {
    if (!Polling.waitUntil(TIMEOUT, this::compareVerdicts)) {
      throw new CheckFailedException(String.join("; ", mismatches));
    }
  }

  /** Waits until {@code safe-to-stop} approves {@code name}, which must be redundant. */
  void waitUntilStopIsApproved(String name) throws IOException {
    if (!Polling.waitUntil(TIMEOUT, () -> findApprovedName(List.of(name)).isPresent())) {
      throw new CheckFailedException("SAFE_TO_STOP_IS_TRUE: it refuses the redundant " + name);
    }
  }

  /**
   * Kills the first of {@code names} that {@code safe-to-stop} approves, if any. Each running
   * gateway must then serve every shard.
   */
  void killFirstApprovedNode(List<String> names) throws IOException {
    Optional<String> name = findApprovedName(names);
    if (name.isPresent()) {
      cluster.killNodes(List.of(name.get()));
      waitForService(
          cluster.listRunningGatewayNames(),
          "SAFE_TO_STOP_IS_TRUE: after the approved stop of " + name.get());
    }
  }

  /** Waits until each of {@code gateways} serves a sample of fetches and one of stores. */
  void waitForService(List<String> gateways, String failurePrefix) throws IOException {
    if (!Polling.waitUntil(TIMEOUT, () -> servesSamples(gateways))) {
      throw new CheckFailedException(
          "%s, %s did not serve all requests within %d s"
              .formatted(failurePrefix, gateways, TIMEOUT.toSeconds()));
    }
  }

  private boolean servesSamples(List<String> gateways) {
    return !queryGateways(
            index ->
                !gateways.contains(cluster.getGatewayNames().get(index))
                    || (run.fetchSample(index).size() == run.getSampleSize()
                        && run.storeSample(index)))
        .contains(false);
  }

  private boolean compareVerdicts() {
    List<String> names = cluster.getGatewayNames();
    List<Set<String>> fetchedIds = queryGateways(run::fetchSample);
    List<Boolean> readiness = queryGateways(index -> sendGet(index, "/readyz").isPresent());
    // The status command takes a report without an outage, if any gateway has one.
    Health health =
        fetchReports().stream()
            .map(ClusterReport::health)
            .min(Comparator.naturalOrder())
            .orElse(Health.UNAVAILABLE);
    mismatches = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      if (readiness.get(index) == fetchedIds.get(index).isEmpty()) {
        mismatches.add(
            "READINESS_IS_TRUE: /readyz %s at %s, which answered %d of %d fetches"
                .formatted(
                    readiness.get(index) ? "succeeds" : "fails",
                    names.get(index),
                    fetchedIds.get(index).size(),
                    run.getSampleSize()));
      }
    }
    long fetchedCount = fetchedIds.stream().flatMap(Set::stream).distinct().count();
    if ((health == Health.UNAVAILABLE) == (fetchedCount == run.getSampleSize())) {
      mismatches.add(
          "STATUS_IS_TRUE: the health is %s, and some gateway answered for %d of %d records"
              .formatted(health, fetchedCount, run.getSampleSize()));
    } else if (health == Health.HEALTHY && !servesSamples(names)) {
      mismatches.add("STATUS_IS_TRUE: the health is HEALTHY, but fetches or stores fail");
    }
    return mismatches.isEmpty();
  }

  /** The command asks one gateway, so the approval of any gateway counts. */
  private Optional<String> findApprovedName(List<String> names) {
    List<ClusterReport> reports = fetchReports();
    return names.stream()
        .filter(
            name ->
                reports.stream()
                    .anyMatch(report -> StopCheck.listObstacles(report, name).isEmpty()))
        .findFirst();
  }

  private List<ClusterReport> fetchReports() {
    return queryGateways(index -> sendGet(index, "/v1/cluster")).stream()
        .flatMap(Optional::stream)
        .map(response -> Json.MAPPER.convertValue(response.parseJson(), ClusterReport.class))
        .toList();
  }

  /** Returns the response if its status is 200. */
  private Optional<ApiResponse> sendGet(int gatewayIndex, String path) {
    try {
      return Optional.of(run.getClient().send(gatewayIndex, ApiRequest.of("GET", path)))
          .filter(response -> response.getStatus() == 200);
    } catch (VaultException e) {
      return Optional.empty();
    }
  }

  /** Runs {@code query} for all gateway indexes at once. */
  private <T> List<T> queryGateways(IntFunction<T> query) {
    return IntStream.range(0, cluster.getGatewayNames().size())
        .mapToObj(
            index ->
                CompletableFuture.supplyAsync(() -> query.apply(index), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
