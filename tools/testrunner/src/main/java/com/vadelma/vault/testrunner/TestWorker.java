package com.vadelma.vault.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestExecutionResult.Status;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The JVM of one job: {@code TestWorker RESULT_FILE CLASS...}. It writes a {@link ClassResult} for
 * each class only after the last test, so a JVM that exits early leaves no result file.
 */
public final class TestWorker implements TestExecutionListener {
  /** USER_HZ, the unit of the times in /proc. */
  private static final double TICKS_PER_SECOND = 100;

  private final Map<String, ClassResult> results = new LinkedHashMap<>();
  private final Map<String, Times> startTimes = new HashMap<>();

  private record Times(double wallSeconds, double cpuSeconds) {}

  private TestWorker() {}

  public static void main(String[] arguments) {
    try {
      var selectors = Arrays.stream(arguments).skip(1).map(DiscoverySelectors::selectClass);
      var worker = new TestWorker();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request().selectors(selectors.toList()).build(),
              worker);
      Files.write(
          Path.of(arguments[0]),
          worker.results.values().stream().map(ClassResult::formatLine).toList());
    } catch (Throwable e) {
      e.printStackTrace(System.out);
      System.exit(1);
    }
    // Tests may leave threads running.
    System.exit(0);
  }

  @Override
  public synchronized void executionStarted(TestIdentifier test) {
    if (isTopLevelClass(test)) {
      System.out.println("Running " + getClassName(test));
      startTimes.put(getClassName(test), readTimes());
    }
  }

  @Override
  public synchronized void executionSkipped(TestIdentifier test, String reason) {
    addResult(new ClassResult(getClassName(test), 0, 0, 1, 0, 0));
  }

  @Override
  public synchronized void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String className = getClassName(test);
    if (result.getStatus() == Status.FAILED) {
      addResult(ClassResult.createFailure(className));
      System.out.println("FAILED " + className + " " + test.getLegacyReportingName());
      result.getThrowable().ifPresent(cause -> cause.printStackTrace(System.out));
    } else if (result.getStatus() == Status.ABORTED) {
      executionSkipped(test, "aborted");
    } else if (test.isTest()) {
      addResult(new ClassResult(className, 1, 0, 0, 0, 0));
    }
    Times start = startTimes.get(className);
    if (start != null && isTopLevelClass(test)) {
      Times end = readTimes();
      int wallSeconds = (int) Math.ceil(end.wallSeconds - start.wallSeconds);
      int cpuSeconds = (int) Math.round(end.cpuSeconds - start.cpuSeconds);
      addResult(new ClassResult(className, 0, 0, 0, wallSeconds, cpuSeconds));
    }
  }

  private void addResult(ClassResult result) {
    results.merge(result.className(), result, ClassResult::add);
  }

  private static boolean isTopLevelClass(TestIdentifier test) {
    return test.getUniqueIdObject().getSegments().size() == 2;
  }

  /** An id's segments are the engine and the class. Failures outside a class name the engine. */
  private static String getClassName(TestIdentifier test) {
    UniqueId id = test.getUniqueIdObject();
    return id.getSegments().get(Math.min(1, id.getSegments().size() - 1)).getValue();
  }

  /**
   * The CPU time is that of this JVM and its descendants, running or reaped. It includes classes
   * that run concurrently, and omits detached nodes.
   */
  private static Times readTimes() {
    ProcessHandle self = ProcessHandle.current();
    long ticks =
        Stream.concat(Stream.of(self), self.descendants())
            .flatMap(process -> readStat(process).stream())
            .mapToLong(TestWorker::sumCpuTicks)
            .sum();
    return new Times(System.nanoTime() / 1e9, ticks / TICKS_PER_SECOND);
  }

  private static Optional<String> readStat(ProcessHandle process) {
    try {
      return Optional.of(Files.readString(Path.of("/proc/" + process.pid() + "/stat")));
    } catch (IOException e) {
      // The process has ended, so its parent's times include it.
      return Optional.empty();
    }
  }

  /** Adds utime, stime, cutime and cstime, which are fields 14 to 17 of proc_pid_stat(5). */
  private static long sumCpuTicks(String stat) {
    String[] fieldsFromThird = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Arrays.stream(fieldsFromThird, 11, 15).mapToLong(Long::parseLong).sum();
  }
}
