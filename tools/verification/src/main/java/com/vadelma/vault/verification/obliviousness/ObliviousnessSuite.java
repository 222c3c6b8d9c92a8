package com.vadelma.vault.verification.obliviousness;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.verification.obliviousness.Finding.Verdict;
import com.vadelma.vault.verification.obliviousness.defects.DefectiveClassLoader;
import com.vadelma.vault.verification.obliviousness.logs.ProcessExperiment;
import com.vadelma.vault.verification.obliviousness.virtual.VirtualExperiments;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Executes runs and prints their findings. It passes if no run of the unmodified engine shows a
 * leak, and each control shows one in every check that is meant to detect its defect.
 */
public final class ObliviousnessSuite {
  /** Selects the runs. */
  public enum Size {
    /** The form that the tests use. */
    SMALL,
    /** More samples, rates and records. */
    FULL,
    /** The linking classifiers on a shard of 3.75 million records. */
    DEPLOYED
  }

  private final Path directory;
  private final UnaryOperator<LocalClusterOptions> clusterOptionsEditor;
  private final PrintWriter output;
  private final DefectiveClassLoader defectiveClasses = new DefectiveClassLoader();
  private int failureCount;

  /** The run on real processes creates its cluster in {@code directory}. */
  public ObliviousnessSuite(
      Path directory, UnaryOperator<LocalClusterOptions> clusterOptionsEditor, PrintWriter output) {
    this.directory = directory;
    this.clusterOptionsEditor = clusterOptionsEditor;
    this.output = output;
  }

  /** Returns the runs of {@code size} whose name matches {@code namePattern}, if there is one. */
  public static List<Run> selectRuns(
      Size size, ShardSettings settings, long seed, @Nullable Pattern namePattern) {
    List<Run> runs = RunPlan.listRuns(size, settings, seed);
    List<Run> selected =
        runs.stream()
            .filter(run -> namePattern == null || namePattern.matcher(run.getName()).matches())
            .toList();
    if (selected.isEmpty()) {
      throw new ConfigException(
          "--runs is %s, which matches none of %s"
              .formatted(namePattern, runs.stream().map(Run::getName).toList()));
    }
    return selected;
  }

  /** Returns whether all of {@code runs} passed. */
  public boolean executeRuns(List<Run> runs, int threadCount) throws InterruptedException {
    // Without payloads every record fails authentication, and the faulty providers cause warnings.
    System.setProperty("org.slf4j.simpleLogger.log.com.vadelma.vault.engine", "off");
    System.setProperty("org.slf4j.simpleLogger.log.com.vadelma.vault.storage", "off");
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<List<Finding>>> results =
          runs.stream().map(run -> executor.submit(() -> executeRun(run))).toList();
      for (int index = 0; index < runs.size(); index++) {
        printRun(runs.get(index), results.get(index));
      }
    }
    return printSummary();
  }

  /** Prints {@code findings} under {@code title}, and returns whether all of them passed. */
  public boolean reportFindings(String title, List<Finding> findings) {
    output.println(title);
    findings.forEach(finding -> printRow(finding.verdict() == Verdict.NO_LEAK, finding));
    return printSummary();
  }

  private boolean printSummary() {
    output.println();
    output.println(failureCount == 0 ? "All checks passed." : failureCount + " checks FAILED.");
    output.flush();
    return failureCount == 0;
  }

  private List<Finding> executeRun(Run run) throws IOException {
    if (run.experiment() == Experiment.PROCESSES) {
      return ProcessExperiment.runChecks(run, directory, clusterOptionsEditor);
    }
    return run.defect() == null
        ? new VirtualExperiments().apply(run)
        : defectiveClasses.runExperiment(VirtualExperiments.class, run);
  }

  private void printRun(Run run, Future<List<Finding>> result) throws InterruptedException {
    output.println();
    output.println(run.getName() + (run.defect() == null ? "" : " (a control, which must leak)"));
    try {
      if (run.defect() == null) {
        result.get().forEach(finding -> printRow(finding.verdict() == Verdict.NO_LEAK, finding));
      } else {
        printControl(run.defect(), result.get());
      }
    } catch (ExecutionException e) {
      failureCount++;
      output.print("FAIL  The run ended with ");
      e.printStackTrace(output);
    }
    output.flush();
  }

  /** A check detects a defect if one of its rows does. */
  private void printControl(Defect defect, List<Finding> findings) {
    List<Finding> expected =
        findings.stream()
            .filter(finding -> defect.detectingChecks.contains(finding.check()))
            .toList();
    if (expected.isEmpty()) {
      throw new IllegalStateException("the run has none of the checks that detect " + defect);
    }
    for (Check check : defect.detectingChecks) {
      List<Finding> rows = expected.stream().filter(row -> row.check() == check).toList();
      List<Finding> leaks = rows.stream().filter(row -> row.verdict() == Verdict.LEAK).toList();
      (leaks.isEmpty() ? rows : leaks).forEach(row -> printRow(!leaks.isEmpty(), row));
      if (leaks.isEmpty() && !rows.isEmpty()) {
        output.println(
            "      Calls without their hook: " + defectiveClasses.listUnredirectedCalls());
      }
    }
  }

  private void printRow(boolean hasPassed, Finding finding) {
    failureCount += hasPassed ? 0 : 1;
    output.printf(
        "%-4s  %-78s %s%s%n",
        hasPassed ? "ok" : "FAIL",
        finding.check().title + (finding.subject().isEmpty() ? "" : ": " + finding.subject()),
        finding.verdict() == Verdict.TOO_FEW_SAMPLES ? "too few samples: " : "",
        finding.detail());
  }
}
