package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.Violation;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.nodes.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 20;

  /** None of the first seeds has three copies of full pads. */
  private static final long FULL_COPIES_SEED = 38;

  @Test
  void invariantsHoldForEachSeed() {
    List<SeedReport> reports =
        LongStream.concat(LongStream.range(0, SEED_COUNT), LongStream.of(FULL_COPIES_SEED))
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();

    var failures = new ArrayList<String>();
    var totals = new TreeMap<String, Long>();
    for (SeedReport report : reports) {
      for (Violation violation : report.violations()) {
        failures.add("seed " + report.history().seed() + " " + violation.formatReport());
      }
      report.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
      HistoryChecker.countStatuses(report.history())
          .forEach((status, count) -> totals.merge(status.name(), count, Long::sum));
    }
    assertThat(failures).isEmpty();
    // The runs must reach the code that the invariants are about.
    for (String name : List.of("missed blocks", "RetryJob", "UploadPart", "epochs", "UNKNOWN")) {
      assertThat(totals.get(name)).as(name).isGreaterThan(SEED_COUNT);
    }
    assertThat(totals.get("recoveries")).isPositive();
    assertThat(totals.get("SetDamage")).isPositive();
    assertThat(reports.stream().map(SimulationTest::describeFormat))
        .contains("full 1", "full 2", "full 4", "seed 1", "seed 2", "seed 4");
  }

  private static String describeFormat(SeedReport report) {
    int nodeCount = report.scenario().nodesPerProvider();
    return report.scenario().settings().padFormat()
        + " "
        + Placement.computeWidth(MemoryProviders.createMembership(nodeCount).listActiveNodes(0));
  }

  @Test
  void seedRepeatsItsRun() {
    assertThat(Simulation.runSeed(0)).isEqualTo(Simulation.runSeed(0));
  }
}
