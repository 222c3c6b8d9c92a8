package com.vadelma.vault.testrunner;

import java.util.Arrays;
import java.util.List;

/** The counts and times of one test class. A failed setup or cleanup counts as a failed test. */
record ClassResult(
    String className, int passed, int failed, int skipped, int wallSeconds, int cpuSeconds) {
  static ClassResult createFailure(String className) {
    return new ClassResult(className, 0, 1, 0, 0, 0);
  }

  static ClassResult parseLine(String line) {
    String[] fields = line.split("\t", -1);
    List<Integer> values = Arrays.stream(fields).skip(1).map(Integer::valueOf).toList();
    return new ClassResult(
        fields[0], values.get(0), values.get(1), values.get(2), values.get(3), values.get(4));
  }

  String formatLine() {
    return "%s\t%s\t%s\t%s\t%s\t%s"
        .formatted(className, passed, failed, skipped, wallSeconds, cpuSeconds);
  }

  ClassResult add(ClassResult other) {
    return new ClassResult(
        className,
        passed + other.passed,
        failed + other.failed,
        skipped + other.skipped,
        wallSeconds + other.wallSeconds,
        cpuSeconds + other.cpuSeconds);
  }

  /** Omits the word "passed", so that only the line with the totals looks like totals. */
  String formatSummary() {
    return "%-4s %4d s wall %5d s CPU %4d tests  %s"
        .formatted(
            failed > 0 ? "FAIL" : "ok",
            wallSeconds,
            cpuSeconds,
            passed + failed + skipped,
            className);
  }
}
