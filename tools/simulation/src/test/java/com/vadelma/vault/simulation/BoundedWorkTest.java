package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.simulation.WorkMeter.Unit;
import com.vadelma.vault.simulation.WorkMeter.Work;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Invariant 11: the shard thread's work does not grow with the shard. It is counted in steps, which
 * do not depend on the machine. The property {@code vadelma.workRecords} sets the larger size.
 */
class BoundedWorkTest {
  /** The least size at which extents have their full 4,096 slots. */
  private static final int SMALL_RECORD_COUNT = 100_000;

  private static final int LARGE_RECORD_COUNT = Integer.getInteger("vadelma.workRecords", 400_000);

  /** A scan grows about 3.5-fold between the default sizes, and a heap's depth far less. */
  private static final double MAX_METHOD_GROWTH = 2.5;

  private static final double MAX_TASK_GROWTH = 2;
  private static final double MAX_TOTAL_GROWTH = 1.3;

  private static Map<Unit, Work> smallWork;
  private static Map<Unit, Work> largeWork;

  @BeforeAll
  static void countSteps(@TempDir Path directory) throws Exception {
    List<String> options = StepInstrumenter.instrumentClasses(WorkMeter.class, directory);
    Process small = startMeter(options, SMALL_RECORD_COUNT, directory.resolve("small"));
    Process large = startMeter(options, LARGE_RECORD_COUNT, directory.resolve("large"));
    try {
      smallWork = waitForResult(small, directory.resolve("small"));
      largeWork = waitForResult(large, directory.resolve("large"));
    } finally {
      large.destroy();
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "IDLE_SECOND_WITH_SCAN")
  void workDoesNotGrowWithTheShard(Unit unit) {
    Work small = smallWork.get(unit);
    Work large = largeWork.get(unit);
    System.out.printf(
        "%s: %,.0f and %,.0f steps; longest task %,d and %,d%n",
        unit, small.sumSteps(), large.sumSteps(), small.maxTaskSteps(), large.maxTaskSteps());

    assertThat(findGrowingMethods(unit)).as("steps per %s that grow", unit).isEmpty();
    assertThat(large.sumSteps()).isPositive().isLessThan(MAX_TOTAL_GROWTH * small.sumSteps());
    assertThat((double) large.maxTaskSteps())
        .as("steps of the longest task")
        .isLessThan(MAX_TASK_GROWTH * small.maxTaskSteps());
  }

  @Test
  void oneScanOfTheExtentsPerSecondIsFound() {
    assertThat(findGrowingMethods(Unit.IDLE_SECOND_WITH_SCAN)).containsKey("outside the shard");
  }

  /** Returns the steps at both sizes, by method. */
  private static Map<String, List<Double>> findGrowingMethods(Unit unit) {
    var growingMethods = new TreeMap<String, List<Double>>();
    largeWork
        .get(unit)
        .stepsByMethod()
        .forEach(
            (method, largeSteps) -> {
              double smallSteps = smallWork.get(unit).stepsByMethod().getOrDefault(method, 0.0);
              if (largeSteps > MAX_METHOD_GROWTH * smallSteps
                  && largeSteps - smallSteps > getNegligibleSteps(unit)) {
                growingMethods.put(method, List.of(smallSteps, largeSteps));
              }
            });
    return growingMethods;
  }

  /**
   * The larger shard has about 140 more data extents. A scan of them exceeds this if it runs once
   * per second, repair task, or round of 40 operations or pages.
   */
  private static double getNegligibleSteps(Unit unit) {
    return switch (unit) {
      case OPERATION, EARLY_OPERATION, INHERITED_PAGE -> 3;
      case IDLE_SECOND, IDLE_SECOND_WITH_SCAN, REPAIR_TASK -> 120;
    };
  }

  private static Process startMeter(List<String> options, int recordCount, Path resultFile)
      throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
            WorkMeter.class.getName(),
            Integer.toString(recordCount),
            resultFile.toString()));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  @SuppressWarnings("unchecked")
  private static Map<Unit, Work> waitForResult(Process process, Path resultFile) throws Exception {
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    try (var input = new ObjectInputStream(Files.newInputStream(resultFile))) {
      return (Map<Unit, Work>) input.readObject();
    }
  }
}
