package com.vadelma.vault.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a benchmark; docs/reference/benchmarking.md describes the fields. */
public record BenchReport(
    int formatVersion,
    String workload,
    long seed,
    long records,
    double limitMs,
    Hardware hardware,
    @Nullable BulkReport load,
    @Nullable BulkReport readBack,
    ExpectedRecords expectedRecords,
    boolean interrupted,
    long highestRateWithinLimit,
    long wrongAnswers,
    List<String> wrongAnswerExamples,
    List<RunReport> runs) {
  static final int FORMAT_VERSION = 1;

  /** A phase that visits a fixed number of records; failed attempts are repeated. */
  record BulkReport(int records, long recordsPerSecond, long failedAttempts) {}

  /** How many records must have one exact version, must be absent, or have several valid states. */
  record ExpectedRecords(int present, int absent, int ambiguous) {
    static ExpectedRecords countRecords(FreshnessChecker checker, int recordCount) {
      int absent = 0;
      int ambiguous = 0;
      for (int index = 0; index < recordCount; index++) {
        if (checker.isAmbiguous(index)) {
          ambiguous++;
        } else if (checker.isAbsencePossible(index, checker.getMinVersion(index))) {
          absent++;
        }
      }
      return new ExpectedRecords(recordCount - absent - ambiguous, absent, ambiguous);
    }
  }

  /** The generator's machine. */
  record Hardware(int cores, long memoryMib, String system, String javaVersion) {
    static Hardware detectHardware() {
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      return new Hardware(
          system.getAvailableProcessors(),
          system.getTotalMemorySize() >> 20,
          system.getName() + " " + system.getArch(),
          Runtime.version().toString());
    }
  }

  /** Returns the report as one line of JSON. */
  public String formatJson() {
    return new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .valueToTree(this)
        .toString();
  }
}
