package com.vadelma.vault.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The mixin of commands that can wait for a state of the cluster. */
final class WaitOption {
  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Wait up to this long for the state that gives exit code 0 (default: 0).")
  private int timeoutSeconds;

  Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }
}
