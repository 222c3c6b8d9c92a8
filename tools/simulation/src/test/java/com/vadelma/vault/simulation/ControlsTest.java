package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.history.Violation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that each checker of the simulation fails when the engine has the matching defect. */
class ControlsTest {
  @ParameterizedTest
  @EnumSource(Defect.class)
  void checkerDetectsDefect(Defect defect) {
    Scenario.Kind kind =
        defect.losesBackup() ? Scenario.Kind.GATEWAY_DATA_LOSS : Scenario.Kind.NO_FAULTS;

    // The faults of a seed can prevent every write that the defect concerns.
    assertThat(
            LongStream.range(0, defect.losesBackup() ? 10 : 1)
                .mapToObj(seed -> findViolatedRules(seed, kind, new DefectiveEngine(defect)))
                .anyMatch(rules -> rules.contains(defect.expectedRule)))
        .as("a run violates %s", defect.expectedRule)
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_FAULTS", "GATEWAY_DATA_LOSS"})
  void sameRunPassesWithoutDefect(Scenario.Kind kind) {
    assertThat(findViolatedRules(0, kind, EngineDecorator.NONE)).isEmpty();
  }

  private static List<String> findViolatedRules(
      long seed, Scenario.Kind kind, EngineDecorator decorator) {
    var scenario =
        new Scenario(
            kind,
            ScenarioGenerator.createSettings(PadFormat.SEED, 40_000, 86_400, 60),
            3,
            6,
            20,
            8,
            0,
            MILLISECONDS.toNanos(3),
            MILLISECONDS.toNanos(40));
    return Simulation.runSeed(seed, _ -> scenario, decorator).violations().stream()
        .map(Violation::rule)
        .toList();
  }
}
