package com.vadelma.vault.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the test classes in the modules' sources, and groups them into jobs. */
final class JobPlanner {
  /** Longer jobs share the cost of a JVM's or cluster's start, but leave cores idle at the end. */
  static final int MAX_JOB_SECONDS = 240;

  /** The names that Surefire selects. */
  private static final Pattern TEST_FILE_NAME =
      Pattern.compile("(Test.*|.*Test|.*Tests|.*TestCase)\\.java");

  private static final Comparator<TestJob> LONGEST_FIRST =
      Comparator.comparingInt(TestJob::estimatedSeconds).reversed().thenComparing(TestJob::getName);

  private JobPlanner() {}

  /**
   * Returns jobs, the unit tests first and then by cores and by time, for the classes in whose name
   * {@code classPattern} occurs.
   *
   * @param recordedSeconds wall times by class name, which only affect grouping and order
   */
  static List<TestJob> planJobs(
      List<Path> modules, Pattern classPattern, Properties recordedSeconds) throws IOException {
    var jobs = new ArrayList<TestJob>();
    for (Path module : modules) {
      findClasses(module, recordedSeconds).stream()
          .filter(single -> classPattern.matcher(single.getName()).find())
          .sorted(LONGEST_FIRST)
          .forEach(single -> addToFirstFit(jobs, single));
    }
    // Unit tests find most defects, so they must not wait for the clusters. A job that needs more
    // cores than the ones before it would keep free cores idle while it waits for the rest.
    jobs.sort(
        Comparator.comparing((TestJob job) -> job.kind() != TestKind.UNIT)
            .thenComparingInt(job -> -job.kind().coreCount)
            .thenComparing(LONGEST_FIRST));
    return jobs;
  }

  /** Returns one job for each test class of {@code module}. */
  private static List<TestJob> findClasses(Path module, Properties recordedSeconds)
      throws IOException {
    Path sourceDirectory = module.resolve("src/test/java");
    if (!Files.isDirectory(sourceDirectory)) {
      return List.of();
    }
    var jobs = new ArrayList<TestJob>();
    try (Stream<Path> files = Files.walk(sourceDirectory)) {
      for (Path file : files.toList()) {
        if (TEST_FILE_NAME.matcher(file.getFileName().toString()).matches()) {
          String name =
              sourceDirectory.relativize(file).toString().replace(".java", "").replace('/', '.');
          TestKind kind = TestKind.classifySource(Files.readString(file));
          String recorded = recordedSeconds.getProperty(name);
          int seconds = recorded == null ? kind.defaultSeconds : Integer.parseInt(recorded);
          jobs.add(new TestJob(module, kind, List.of(name), seconds));
        }
      }
    }
    return jobs;
  }

  private static void addToFirstFit(List<TestJob> jobs, TestJob single) {
    for (int index = 0; index < jobs.size(); index++) {
      TestJob job = jobs.get(index);
      if (job.module().equals(single.module())
          && job.kind() == single.kind()
          && job.estimatedSeconds() + single.estimatedSeconds() <= MAX_JOB_SECONDS) {
        jobs.set(index, job.merge(single));
        return;
      }
    }
    jobs.add(single);
  }
}
