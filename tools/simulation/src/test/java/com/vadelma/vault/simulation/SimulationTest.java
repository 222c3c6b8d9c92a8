package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.HistoryChecker;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 200;

  @Test
  void invariantsHoldForHundredsOfSeeds() {
    var releaseCount = new LongAdder();
    var relocationCount = new LongAdder();
    var unknownCount = new LongAdder();
    List<String> failures =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(
                seed -> {
                  Simulation.Report report = Simulation.runSeed(seed);
                  releaseCount.add(report.releaseCount());
                  relocationCount.add(report.relocationCount());
                  unknownCount.add(
                      HistoryChecker.countStatuses(report.history())
                          .getOrDefault(Status.UNKNOWN, 0L));
                  return report.violations().stream()
                      .map(violation -> "seed " + seed + " " + violation.formatReport())
                      .toList();
                })
            .flatMap(List::stream)
            .toList();
    assertThat(failures).isEmpty();
    // The runs must reach the code that the invariants are about.
    assertThat(releaseCount.sum()).isGreaterThan(SEED_COUNT);
    assertThat(relocationCount.sum()).isGreaterThan(SEED_COUNT);
    assertThat(unknownCount.sum()).isGreaterThan(SEED_COUNT);
  }

  @Test
  void seedRepeatsItsRun() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(Simulation.runSeed(seed)).isEqualTo(Simulation.runSeed(seed));
    }
  }
}
