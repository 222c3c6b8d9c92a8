package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A seed must give the same run in every process. Each JVM has its own identity hash codes, and its
 * own iteration order for {@code Set.of}, {@code Map.of} and their {@code copyOf}.
 */
final class ReplayTest {
  private static final int ORDINARY_SEED_COUNT = 2;

  /** These seeds also run the recovery from the backup. */
  private static final int RECOVERY_SEED_COUNT = 2;

  /** Half of all JVMs iterate in the opposite order. */
  private static final int MAX_PROCESS_COUNT = 40;

  @Test
  void seedRepeatsItsRunInAProcessWithAnotherIterationOrder(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("runs.txt");
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
                "-Xmx6g",
                "-XX:MaxNewSize=1g",
                "-XX:GCTimeRatio=4",
                "-cp",
                System.getProperty("java.class.path"),
                ReplayTest.class.getName(),
                getIterationOrder(),
                outputFile.toString())
            .redirectErrorStream(true);
    for (int attempt = 0; attempt < MAX_PROCESS_COUNT && !Files.exists(outputFile); attempt++) {
      Process process = builder.start();
      String output = process.inputReader().readAllAsString();
      assertThat(process.waitFor()).as(output).isZero();
    }
    assertThat(Files.readAllLines(outputFile)).containsExactlyElementsOf(describeRuns());
  }

  /** Takes the test's iteration order and an output file. Writes it only if its order differs. */
  static void main(String[] arguments) throws IOException {
    if (!arguments[0].equals(getIterationOrder())) {
      Files.write(Path.of(arguments[1]), describeRuns());
    }
  }

  private static String getIterationOrder() {
    return Set.of(1, 2).toString();
  }

  private static List<String> describeRuns() {
    long[] recoverySeeds =
        LongStream.iterate(ORDINARY_SEED_COUNT, seed -> seed + 1)
            .filter(
                seed ->
                    new SeedCluster(seed, ScenarioGenerator::drawScenario, EngineDecorator.NONE)
                            .scenario.kind()
                        == Scenario.Kind.GATEWAY_DATA_LOSS)
            .limit(RECOVERY_SEED_COUNT)
            .toArray();
    return LongStream.concat(LongStream.range(0, ORDINARY_SEED_COUNT), LongStream.of(recoverySeeds))
        .parallel()
        .mapToObj(
            seed -> {
              SeedReport report = Simulation.runSeed(seed);
              return "seed %d: %s, history hash %d"
                  .formatted(
                      seed, new TreeMap<>(report.counts()), report.history().toString().hashCode());
            })
        .toList();
  }
}
