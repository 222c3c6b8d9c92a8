package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches {@link ClusterReport}s from whichever gateway sees the cluster best. */
final class ClusterObserver implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

  /** No gateway answered. */
  static final class UnreachableException extends IOException {
    UnreachableException(List<String> failures) {
      super(
          "no gateway answers; check that the cluster runs ('vadelma cluster start'):\n  "
              + String.join("\n  ", failures));
    }
  }

  private final VaultClient client;
  private int preferredIndex;
  private @Nullable ClusterReport lastReport;

  ClusterObserver(ClientConfig config) throws IOException {
    client = new VaultClient(config.setThreadCount(1).setRouteCacheSize(0));
  }

  VaultClient getClient() {
    return client;
  }

  /** Returns the report on which {@link #waitUntilClear} last returned. */
  ClusterReport getLastReport() {
    return Objects.requireNonNull(lastReport);
  }

  /**
   * Returns the first report without an outage, or else the one with the most reachable gateways. A
   * gateway that is cut off reports an outage that the others do not have, and one that has not
   * joined refuses current tokens.
   */
  ClusterReport fetchReport() throws UnreachableException {
    var failures = new ArrayList<String>();
    var refusals = new ArrayList<String>();
    ClusterReport best = null;
    int gatewayCount = client.getGatewayUrls().size();
    for (int attempt = 0; attempt < gatewayCount; attempt++) {
      ClusterReport report = fetchFromGateway(preferredIndex, failures, refusals);
      if (report != null && report.health() != ClusterReport.Health.UNAVAILABLE) {
        return report;
      }
      if (report != null && (best == null || countReachable(report) > countReachable(best))) {
        best = report;
      }
      preferredIndex = (preferredIndex + 1) % gatewayCount;
    }
    int reportCount = gatewayCount - failures.size() - refusals.size();
    if (refusals.size() > reportCount) {
      throw new ConfigException(refusals.getFirst());
    }
    if (best == null) {
      throw new UnreachableException(failures);
    }
    return best;
  }

  /** Polls, with progress on standard error, until no obstacle is left; returns those that are. */
  List<String> waitUntilClear(Duration timeout, Function<ClusterReport, List<String>> listObstacles)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextProgress = PROGRESS_INTERVAL;
    while (true) {
      List<String> obstacles;
      try {
        lastReport = fetchReport();
        obstacles = listObstacles.apply(lastReport);
      } catch (UnreachableException e) {
        if (System.nanoTime() - startNanos >= timeout.toNanos()) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL);
        continue;
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (obstacles.isEmpty() || elapsed.compareTo(timeout) >= 0) {
        return obstacles;
      }
      if (elapsed.compareTo(nextProgress) >= 0) {
        nextProgress = elapsed.plus(PROGRESS_INTERVAL);
        System.err.printf(
            "Waiting (%d s): %s%n", elapsed.toSeconds(), String.join("; ", obstacles));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private @Nullable ClusterReport fetchFromGateway(
      int index, List<String> failures, List<String> refusals) {
    try {
      ApiResponse response = client.send(index, ApiRequest.of("GET", "/v1/cluster"));
      if (response.getStatus() == 200) {
        return Json.fromBytes(response.getBody(), ClusterReport.class);
      }
      if (response.getStatus() == 401 || response.getStatus() == 403) {
        refusals.add(response.describeProblem());
        return null;
      }
      failures.add(client.getGatewayUrls().get(index) + ": " + response.describeProblem());
    } catch (VaultException e) {
      failures.add(String.valueOf(e.getMessage()));
    }
    return null;
  }

  private static long countReachable(ClusterReport report) {
    return report.gateways().stream().filter(ClusterReport.GatewayReport::reachable).count();
  }
}
