package com.vadelma.vault.cli;

import com.vadelma.vault.gateway.membership.StopCheck;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "safe-to-stop",
    description = {
      "Check that one node, zone or provider machine can stop now without refused requests.",
      "Exit code: 0 if it can, 7 if not."
    })
final class SafeToStopCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Parameters(
      paramLabel = "NAME",
      description =
          "A gateway, a zone of gateways, a storage node, or the machine of storage nodes.")
  private String name = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var observer = new ClusterObserver(cluster.readClientConfig())) {
      List<String> obstacles =
          observer.waitUntilClear(
              waitOption.getTimeout(), report -> StopCheck.listObstacles(report, name));
      if (!obstacles.isEmpty()) {
        System.out.println("It is not safe to stop " + name + ": " + String.join("; ", obstacles));
        return ExitCode.DEGRADED;
      }
    }
    System.out.println("It is safe to stop " + name + ".");
    return ExitCode.OK;
  }
}
