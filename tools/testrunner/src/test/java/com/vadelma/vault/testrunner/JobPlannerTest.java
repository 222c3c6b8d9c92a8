package com.vadelma.vault.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobPlannerTest {
  private static final Pattern ALL_CLASSES = Pattern.compile("");

  @Test
  void shortClassesShareAJobAndLongOnesComeFirst(@TempDir Path module) throws IOException {
    Path sources = Files.createDirectories(module.resolve("src/test/java/a"));
    for (String name : List.of("FirstTest", "SecondTest", "SlowTest", "Fixture")) {
      Files.writeString(sources.resolve(name + ".java"), "");
    }
    var recordedSeconds = new Properties();
    recordedSeconds.setProperty("a.SlowTest", String.valueOf(JobPlanner.MAX_JOB_SECONDS));

    assertThat(JobPlanner.planJobs(List.of(module), ALL_CLASSES, recordedSeconds))
        .extracting(TestJob::classNames)
        .containsExactly(List.of("a.SlowTest"), List.of("a.FirstTest", "a.SecondTest"));
  }

  @Test
  void jobsWithMoreCoresComeBeforeLongerOnes() throws IOException {
    var recordedSeconds = new Properties();
    recordedSeconds.setProperty("com.vadelma.vault.acceptance.RecoveryTest", "9999");
    List<Path> modules = List.of(Path.of("../acceptance"), Path.of("../verification"));

    assertThat(JobPlanner.planJobs(modules, ALL_CLASSES, recordedSeconds))
        .filteredOn(job -> job.kind() != TestKind.UNIT)
        .map(job -> -job.kind().coreCount)
        .contains(-16, -8)
        .isSorted();
  }

  /** A renamed class or package would otherwise silently lose its cores. */
  @Test
  void everyKindMatchesAClassOfThisProject() throws IOException {
    List<Path> modules =
        List.of(Path.of("../simulation"), Path.of("../verification"), Path.of("../acceptance"));

    assertThat(JobPlanner.planJobs(modules, ALL_CLASSES, new Properties()))
        .extracting(TestJob::kind)
        .contains(TestKind.values());
  }
}
