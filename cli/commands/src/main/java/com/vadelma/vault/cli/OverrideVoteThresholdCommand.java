package com.vadelma.vault.cli;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.group.ConsensusServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "override-vote-floor",
    description = {
      "Let a running gateway vote without the gateways that it cannot reach, once.",
      "If its disk is old or empty, writes that only those gateways hold are lost."
    })
final class OverrideVoteThresholdCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BUNDLE", description = "The bundle directory of the waiting gateway.")
  private Path bundle = Path.of("");

  @Option(names = "--accept-data-loss", required = true, description = "Confirm the risk.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException, InterruptedException {
    GatewayConfig config = GatewayConfig.load(bundle);
    if (!acceptsDataLoss) {
      throw new IllegalArgumentException("--accept-data-loss is false, so nothing was overridden");
    }
    ConsensusServer.overrideVoteThreshold(ConsensusConfig.getDirectory(config));
    System.out.printf("Gateway %s goes on without its unreachable peers.%n", config.name());
    return ExitCode.OK;
  }
}
