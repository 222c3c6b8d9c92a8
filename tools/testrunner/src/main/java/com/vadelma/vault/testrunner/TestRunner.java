package com.vadelma.vault.testrunner;

import java.io.IOException;
import java.io.PrintStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/**
 * Runs the tests of built modules: {@code TestRunner ROOT CLASS_PATTERN MODULE...}.
 *
 * <p>Jobs in real time get cores of their own, so that none can make another miss a time limit.
 * They mostly wait, and the jobs in virtual time use the CPU time that they leave. Both are ordered
 * by the times in .ci/test-seconds.properties. journal/test-schedule.md has the reasons.
 */
public final class TestRunner {
  private static final String SECONDS_FILE_NAME = "test-seconds.properties";

  private TestRunner() {}

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]).toAbsolutePath();
    List<Path> modules = Arrays.stream(arguments).skip(2).map(root::resolve).toList();
    System.exit(runTests(root, modules, Pattern.compile(arguments[1]), System.out) ? 0 : 1);
  }

  /** Returns whether at least one test passed and none failed. */
  static boolean runTests(Path root, List<Path> modules, Pattern classPattern, PrintStream output)
      throws IOException, InterruptedException, ExecutionException {
    var recordedSeconds = new Properties();
    try (Reader reader = Files.newBufferedReader(root.resolve(".ci").resolve(SECONDS_FILE_NAME))) {
      recordedSeconds.load(reader);
    }
    Path logDirectory = Files.createDirectories(root.resolve("target/test-logs"));
    List<ClassResult> results =
        runJobs(
            JobPlanner.planJobs(modules, classPattern, recordedSeconds),
            new JobLauncher(root, logDirectory, output));
    Files.write(
        logDirectory.resolve(SECONDS_FILE_NAME),
        results.stream()
            .map(result -> result.className() + "=" + result.wallSeconds())
            .sorted()
            .toList());
    results.stream()
        .filter(result -> result.failed() > 0)
        .forEach(result -> output.println(result.formatSummary()));
    ClassResult total =
        results.stream().reduce(new ClassResult("", 0, 0, 0, 0, 0), ClassResult::add);
    output.printf("The tests took %d s of CPU time; logs: %s%n", total.cpuSeconds(), logDirectory);
    output.printf(
        "%d passed, %d failed, %d skipped%n", total.passed(), total.failed(), total.skipped());
    return total.passed() > 0 && total.failed() == 0;
  }

  private static List<ClassResult> runJobs(List<TestJob> jobs, JobLauncher launcher)
      throws IOException, InterruptedException, ExecutionException {
    List<Integer> cores = CorePool.readAllowedCores();
    List<TestJob> virtualJobs = jobs.stream().filter(job -> job.kind().usesVirtualTime()).toList();
    List<TestJob> realJobs = jobs.stream().filter(job -> !job.kind().usesVirtualTime()).toList();
    var results = new ArrayList<ClassResult>();
    try (var executor = Executors.newSingleThreadExecutor()) {
      var virtualRuns =
          executor.submit(() -> CorePool.runJobs(virtualJobs, cores, launcher::runJob));
      var runs = new ArrayList<>(CorePool.runJobs(realJobs, cores, launcher::runJob));
      runs.addAll(virtualRuns.get());
      for (Future<List<ClassResult>> run : runs) {
        results.addAll(run.get());
      }
    }
    return results;
  }
}
