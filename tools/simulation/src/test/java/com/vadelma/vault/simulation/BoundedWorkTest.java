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
import java.util.function.Function;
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

  /** The total of a phase may grow like the square root. */
  private static final double MAX_TOTAL_GROWTH = Math.sqrt(8);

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

    assertThat(findGrowingMethods(phase, work -> work.maxStepsByMethod))
        .as("steps in one task that grow")
        .isEmpty();
    assertThat(exceedsGrowth(small.maxTaskSteps, large.maxTaskSteps))
        .as("the longest task grows")
        .isFalse();
    assertThat((double) large.totalSteps).isLessThan(MAX_TOTAL_GROWTH * small.totalSteps);
  }

  /** The other phases have full backups or jobs, whose short tasks cover the whole shard. */
  @Test
  void noMethodOfAnIdleShardGrowsInTotal() {
    assertThat(findGrowingMethods(Phase.IDLE, work -> work.totalStepsByMethod)).isEmpty();
  }

  @Test
  void oneScanOfTheRecordsIsFound() {
    assertThat(findGrowingMethods(Phase.IDLE_WITH_SCAN, work -> work.maxStepsByMethod))
        .isNotEmpty();
  }

  @Test
  void scanInShortTasksIsFoundOnlyByTheTotals() {
    Phase phase = Phase.IDLE_WITH_SLICED_SCAN;
    assertThat(findGrowingMethods(phase, work -> work.maxStepsByMethod)).isEmpty();
    assertThat(findGrowingMethods(phase, work -> work.totalStepsByMethod)).isNotEmpty();
  }

  private static boolean exceedsGrowth(long smallSteps, long largeSteps) {
    return largeSteps > MAX_GROWTH * smallSteps && largeSteps > NEGLIGIBLE_STEPS;
  }

  /** Returns the steps at both sizes, by method. */
  private static Map<String, List<Long>> findGrowingMethods(
      Phase phase, Function<Work, Map<String, Long>> selectSteps) {
    var growingMethods = new TreeMap<String, List<Long>>();
    selectSteps
        .apply(largeWork.get(phase))
        .forEach(
            (method, largeSteps) -> {
              long smallSteps = selectSteps.apply(smallWork.get(phase)).getOrDefault(method, 0L);
              if (exceedsGrowth(smallSteps, largeSteps)) {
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
  private static Map<Phase, Work> waitForResult(Process process, Path resultFile) throws Exception {
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    try (var input = new ObjectInputStream(Files.newInputStream(resultFile))) {
      return (Map<Phase, Work>) input.readObject();
    }
  }
}
