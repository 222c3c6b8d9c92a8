package com.vadelma.vault.cli;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show every node, shard and provider, and whether redundancy is complete.",
      "Exit code: 0 if healthy, 7 if degraded, 5 if requests are refused."
    })
final class StatusCommand implements Callable<Integer> {
  /**
   * How long to wait for a leadership transfer before reporting an outage. Routers hold requests
   * for this long, so none is refused before.
   */
  private static final Duration LEADER_CHANGE_TIMEOUT = Duration.ofSeconds(6);

  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterReport report;
    try (var observer = new ClusterObserver(cluster.readClientConfig())) {
      observer.waitUntilClear(waitOption.getTimeout(), ClusterReport::problems);
      if (observer.getLastReport().mayBeChangingLeader()) {
        observer.waitUntilClear(
            LEADER_CHANGE_TIMEOUT,
            next -> next.mayBeChangingLeader() ? next.problems() : List.of());
      }
      report = observer.getLastReport();
    } catch (ClusterObserver.UnreachableException e) {
      if (json) {
        System.out.println(
            Json.toText(
                Map.of(
                    "health",
                    ClusterReport.Health.UNAVAILABLE,
                    "redundancy_complete",
                    false,
                    "problems",
                    List.of("no gateway answers"))));
      }
      throw e;
    }

    System.out.println(json ? Json.toText(report) : StatusFormat.formatReport(report));
    return switch (report.health()) {
      case HEALTHY -> ExitCode.OK;
      case DEGRADED -> ExitCode.DEGRADED;
      case UNAVAILABLE -> ExitCode.REFUSED;
    };
  }
}
