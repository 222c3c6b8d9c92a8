package com.vadelma.vault.testrunner;

import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Runs a job in a {@link TestWorker} and prints its results. Any thread may call it. */
final class JobLauncher {
  /**
   * Ten times the default thresholds of the C2 compiler. A test's gateways end before most of its
   * work pays off, but they still need its intrinsics for ciphers. This saves a fifth of the CPU
   * time.
   */
  private static final String SHORT_LIVED_GATEWAY_OPTIONS =
      "-XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000"
          + " -XX:Tier4CompileThreshold=150000";

  /** A provider node's only cipher is native TLS, so it needs neither C2 nor its profiling. */
  private static final String SHORT_LIVED_PROVIDER_OPTIONS = "-XX:TieredStopAtLevel=1";

  private final Path root;
  private final Path logDirectory;
  private final PrintStream output;
  private final long startNanos = System.nanoTime();

  JobLauncher(Path root, Path logDirectory, PrintStream output) {
    this.root = root;
    this.logDirectory = logDirectory;
    this.output = output;
  }

  List<ClassResult> runJob(TestJob job, List<Integer> cores) {
    Path logFile = logDirectory.resolve(job.getName() + ".log");
    Path resultFile = logDirectory.resolve(job.getName() + ".tsv");
    output.println(describeEvent("started", job, cores));
    try {
      Files.deleteIfExists(resultFile);
      // The acceptance tests read docs/ and examples/.
      boolean startsInRoot = job.module().endsWith("acceptance");
      var builder =
          new ProcessBuilder(buildCommand(job, cores, resultFile))
              .directory((startsInRoot ? root : job.module()).toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(logFile.toFile());
      // The JVM encodes the arguments of child processes in the locale's encoding.
      builder.environment().put("LC_ALL", "C.UTF-8");
      if (!job.kind().needsFullSpeed()) {
        builder.environment().putIfAbsent("VADELMA_GATEWAY_OPTS", SHORT_LIVED_GATEWAY_OPTIONS);
        builder.environment().putIfAbsent("VADELMA_PROVIDER_OPTS", SHORT_LIVED_PROVIDER_OPTIONS);
      }
      int exitCode = builder.start().onExit().join().exitValue();
      var report = new StringBuilder(describeEvent("ended", job, cores)).append('\n');
      List<ClassResult> results;
      if (exitCode == 0 && Files.exists(resultFile)) {
        results = Files.readAllLines(resultFile).stream().map(ClassResult::parseLine).toList();
      } else {
        report.append("The JVM exited early, with code ").append(exitCode).append('\n');
        results = job.classNames().stream().map(ClassResult::createFailure).toList();
      }
      if (results.stream().anyMatch(result -> result.failed() > 0)) {
        report.append(new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8));
      }
      results.forEach(result -> report.append(result.formatSummary()).append('\n'));
      output.print(report);
      return results;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> buildCommand(TestJob job, List<Integer> cores, Path resultFile)
      throws IOException {
    var command = new ArrayList<String>();
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    if (job.kind().usesVirtualTime()) {
      // The job runs on any idle core, and its cores only limit the number of such jobs.
      command.addAll(List.of("chrt", "--idle", "0", java));
      command.add("-XX:ActiveProcessorCount=" + cores.size());
    } else {
      // Nodes inherit the CPU set, and size their compiler, GC and I/O thread pools by it.
      command.addAll(List.of("taskset", "--cpu-list", formatCores(cores), java));
    }
    if (job.kind() == TestKind.SIMULATION) {
      // With the default of a quarter of the memory each, the JVMs together can exceed it.
      command.add("-Xmx10g");
    }
    Path target = job.module().resolve("target");
    String classPath =
        String.join(
            File.pathSeparator,
            target.resolve("test-classes").toString(),
            target.resolve("classes").toString(),
            Files.readString(target.resolve("test-class-path.txt")).strip(),
            System.getProperty("java.class.path"));
    command.addAll(
        List.of(
            "@" + root.resolve(".ci/test.jvm"),
            "-Dvadelma.libraryListDirectory=" + root.resolve("target/library-lists"),
            "-cp",
            classPath,
            TestWorker.class.getName(),
            resultFile.toString()));
    command.addAll(job.classNames());
    return command;
  }

  private String describeEvent(String event, TestJob job, List<Integer> cores) {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    return "[%02d:%02d] %s on %s cores: %s and %d more"
        .formatted(
            elapsed.toMinutes(),
            elapsed.toSecondsPart(),
            event,
            job.kind().usesVirtualTime() ? "idle" : formatCores(cores),
            job.getName(),
            job.classNames().size() - 1);
  }

  private static String formatCores(List<Integer> cores) {
    return cores.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
  }
}
