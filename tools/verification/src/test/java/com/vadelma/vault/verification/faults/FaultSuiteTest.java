package com.vadelma.vault.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The short form of the fault suite, on real processes. A failure's files stay in target/. */
class FaultSuiteTest {
  @Test
  void promisesHoldUnderFaults() {
    int exitCode =
        new CommandLine(new FaultsCommand())
            .execute(
                "--seed=1",
                "--records=400",
                "--output-directory=" + Path.of("target", "faults").toAbsolutePath(),
                "--scenario=paused-leader,isolated-leader,provider-outage,torn-tails,wiped-disks,"
                    + "old-disk-election,full-provider-disks,cluster-restart");
    assertThat(exitCode).isZero();
  }

  @Test
  void serviceContinuesThroughPartialPartitions() {
    int exitCode =
        new CommandLine(new FaultsCommand())
            .execute(
                "--seed=1",
                "--records=400",
                "--output-directory=" + Path.of("target", "faults").toAbsolutePath(),
                "--scenario=gateway-provider-cut,broken-gateway-link,half-of-gateways-down");
    assertThat(exitCode).isZero();
  }
}
