package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.simulation.WorkMeter.Phase;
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
 * No task of the shard thread grows faster than the square root of the shard. Work is counted in
 * steps, which do not depend on the machine.
 */
class BoundedWorkTest {
  private static final int SMALL_RECORD_COUNT = 25_000;
  private static final int LARGE_RECORD_COUNT = 8 * SMALL_RECORD_COUNT;

  /** Between the two sizes a square root grows 2.8-fold, or 4-fold with its rounding. */
  private static final double MAX_GROWTH = 5;

  /** The total for a fixed number of operations or seconds may grow like the square root. */
  private static final double MAX_TOTAL_GROWTH = Math.sqrt(8);

  /** A takeover refills the cache and a repair rewrites arrays, which both grow with the shard. */
  private static final double MAX_TOTAL_GROWTH_OF_BULK_WORK = 1.3 * 8;

  /** Fewer steps take under a millisecond, and their samples are too few to compare. */
  private static final int NEGLIGIBLE_STEPS = LARGE_RECORD_COUNT / 8;

  private static Map<Phase, Work> smallWork;
  private static Map<Phase, Work> largeWork;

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
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*_SCAN")
  void workStaysWithinItsGrowthLimits(Phase phase) {
    Work small = smallWork.get(phase);
    Work large = largeWork.get(phase);
    System.out.printf(
        "%s: %,d and %,d steps; longest task %,d and %,d%n",
        phase, small.totalSteps, large.totalSteps, small.maxTaskSteps, large.maxTaskSteps);

    assertThat(findGrowingMethods(phase)).as("steps in one task that grow").isEmpty();
    assertThat(doesLongestTaskGrow(phase)).as("the longest task grows").isFalse();
    assertThat(doesTotalGrow(phase)).as("the total grows").isFalse();
  }

  @Test
  void oneScanOfTheRecordsIsFound() {
    assertThat(findGrowingMethods(Phase.IDLE_WITH_SCAN)).isNotEmpty();
    assertThat(doesLongestTaskGrow(Phase.IDLE_WITH_SCAN)).isTrue();
  }

  @Test
  void scanInShortTasksIsFoundByTheTotal() {
    assertThat(findGrowingMethods(Phase.IDLE_WITH_SLICED_SCAN)).isEmpty();
    assertThat(doesTotalGrow(Phase.IDLE_WITH_SLICED_SCAN)).isTrue();
  }

  private static boolean doesLongestTaskGrow(Phase phase) {
    return exceedsGrowth(
        smallWork.get(phase).maxTaskSteps, largeWork.get(phase).maxTaskSteps, MAX_GROWTH);
  }

  private static boolean doesTotalGrow(Phase phase) {
    boolean isBulkWork = phase == Phase.TAKEOVER || phase == Phase.REPAIR;
    return exceedsGrowth(
        smallWork.get(phase).totalSteps,
        largeWork.get(phase).totalSteps,
        isBulkWork ? MAX_TOTAL_GROWTH_OF_BULK_WORK : MAX_TOTAL_GROWTH);
  }

  private static boolean exceedsGrowth(long smallSteps, long largeSteps, double maxGrowth) {
    return largeSteps > maxGrowth * smallSteps && largeSteps > NEGLIGIBLE_STEPS;
  }

  /** Returns the steps at both sizes, by method. */
  private static Map<String, List<Long>> findGrowingMethods(Phase phase) {
    var growingMethods = new TreeMap<String, List<Long>>();
    largeWork
        .get(phase)
        .maxStepsByMethod
        .forEach(
            (method, largeSteps) -> {
              long smallSteps = smallWork.get(phase).maxStepsByMethod.getOrDefault(method, 0L);
              if (exceedsGrowth(smallSteps, largeSteps, MAX_GROWTH)) {
                growingMethods.put(method, List.of(smallSteps, largeSteps));
              }
            });
    return growingMethods;
  }

  private static Process startMeter(List<String> options, int recordCount, Path resultFile)
      throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-Xmx4g",
            "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
            WorkMeter.class.getName(),
            Integer.toString(recordCount),
            resultFile.toString()));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  @SuppressWarnings("unchecked") // WorkMeter has written this type.
  private static Map<Phase, Work> waitForResult(Process process, Path resultFile)
      throws Exception {
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    try (var input = new ObjectInputStream(Files.newInputStream(resultFile))) {
      return (Map<Phase, Work>) input.readObject();
    }
  }
}
