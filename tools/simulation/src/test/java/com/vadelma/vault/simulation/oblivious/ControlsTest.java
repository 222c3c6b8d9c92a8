package com.vadelma.vault.simulation.oblivious;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.history.Violation;
import com.vadelma.vault.simulation.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that each checker of the simulation fails when the engine has the matching defect. */
class ControlsTest {
  @ParameterizedTest
  @EnumSource(Defect.class)
  void checkerDetectsDefect(Defect defect) {
    assertThat(findViolatedRules(new DefectiveEngine(defect))).contains(defect.expectedRule);
  }

  @Test
  void sameRunPassesWithoutDefect() {
    assertThat(findViolatedRules(EngineDecorator.NONE)).isEmpty();
  }

  private static List<String> findViolatedRules(EngineDecorator decorator) {
    var scenario =
        new Scenario(
            Scenario.Kind.NO_FAULTS,
            ObliviousScenarios.createSettings(PadFormat.SEED, 40_000, 86_400, 60),
            3,
            6,
            20,
            8,
            0,
            MILLISECONDS.toNanos(3),
            MILLISECONDS.toNanos(40));
    return ObliviousSimulation.runSeed(0, _ -> scenario, decorator).violations().stream()
        .map(Violation::rule)
        .toList();
  }
}
