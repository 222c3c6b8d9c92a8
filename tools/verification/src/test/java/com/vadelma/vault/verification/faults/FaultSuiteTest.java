package com.vadelma.vault.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/**
 * Runs part of the fault suite, on real processes with the default stripes. {@link
 * LongScenariosTest} and {@link RemainingScenariosTest} run the rest in other JVMs. A failure's
 * files stay in target/.
 */
@Tag("faults")
class FaultSuiteTest {
  static final List<Scenario> BASIC_SCENARIOS =
      List.of(
          Scenario.PAUSED_LEADER,
          Scenario.ISOLATED_LEADER,
          Scenario.PROVIDER_OUTAGE,
          Scenario.TORN_TAILS,
          Scenario.WIPED_DISKS,
          Scenario.OLD_DISK_ELECTION,
          Scenario.FULL_PROVIDER_DISKS,
          Scenario.CLUSTER_RESTART,
          Scenario.TWO_WIPED_DISKS);
  static final List<Scenario> PARTITION_SCENARIOS =
      List.of(
          Scenario.GATEWAY_PROVIDER_CUT,
          Scenario.BROKEN_GATEWAY_LINK,
          Scenario.HALF_OF_GATEWAYS_DOWN);
  static final List<Scenario> ZONE_SCENARIOS =
      List.of(Scenario.KILLED_ZONE, Scenario.ISOLATED_ZONE);

  @Test
  void promisesHoldUnderFaults() {
    assertScenariosPass(BASIC_SCENARIOS);
  }

  @Test
  void serviceContinuesThroughPartialPartitions() {
    assertScenariosPass(PARTITION_SCENARIOS);
  }

  /** The providers have no faults here, so the smallest ones suffice. */
  @Test
  void serviceContinuesWithoutAZone() {
    assertScenariosPass(ZONE_SCENARIOS, "--nodes-per-provider=3");
  }

  static void assertScenariosPass(List<Scenario> scenarios, String... options) {
    String names = scenarios.stream().map(Scenario::toString).collect(Collectors.joining(","));
    Stream<String> common =
        Stream.of(
            "--seed=1",
            "--records=400",
            "--output-directory=" + Path.of("target", "faults").toAbsolutePath(),
            "--scenario=" + names);
    int exitCode =
        new CommandLine(new FaultsCommand())
            .execute(Stream.concat(common, Stream.of(options)).toArray(String[]::new));
    assertThat(exitCode).as("the exit code of verify faults --scenario=%s", names).isZero();
  }
}
